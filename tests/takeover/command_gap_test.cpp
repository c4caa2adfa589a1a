#include "base/command_range.h"
#include "takeover/lease/lease_server.h"
#include "takeover/offline_robot.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

/// An operator's commands reach a robot whose lease is from its previous process.
class CommandGapTest : public testing::Test {
 protected:
  static constexpr LeaseId kHolderLeaseId{7};
  static constexpr InstanceId kInstance{5};
  /// It counts the round trips of both legs, so it exceeds the true age.
  static constexpr Duration kAgeBound = 100ms;

  CommandGapTest() { server.handle_event({{}, 1, Connected{}}); }

  EncodedMessage send_command() {
    const StreamHeader header = stream.make_headers(now, RouteId{}, {}, 1).front();
    stream.record_batch(now, RouteId{}, {}, 1);
    return encode_control_message(
        Command{kHolderLeaseId, header.index, header, to_payload("drive")});
  }
  void receive_message(const EncodedMessage& message) {
    server.handle_delivery(
        {{}, 1, next_sequence++, kControlChannel, now - kAgeBound, now + 50ms, message});
  }
  void receive_gap() { server.handle_event({{}, 1, Gap{next_sequence++, 1}}); }
  /// Lets the robot receive a request, and returns the number of Gap events so far.
  [[nodiscard]] std::ptrdiff_t count_gaps_after_request() {
    receive_message(encode_control_message(
        LeaseRequest{.lease_id = kHolderLeaseId, .action = LeaseAction::renew, .name = "alice"}));
    return std::ranges::count_if(
        host.events, [](const Event& event) { return std::holds_alternative<Gap>(event.detail); });
  }

  [[nodiscard]] std::uint64_t count_gap_datagrams() const {
    std::uint64_t count = 0;
    for (const Event& event : host.events) {
      const auto* const gap = std::get_if<Gap>(&event.detail);
      count += gap != nullptr ? gap->count : 0;
    }
    return count;
  }
  /// Gives the lease to the supervisor, whose gateway has not closed its applications' channels.
  void preempt_lease(LeaseId lease_id) {
    receive_message(encode_control_message(LeaseRequest{.lease_id = lease_id,
                                                        .action = LeaseAction::acquire,
                                                        .instance = kInstance,
                                                        .is_supervisor = true,
                                                        .name = "sue",
                                                        .has_application_datagrams = true}));
  }
  /// Receives the closure of the `command_count` commands of `stream`, without the lease ID.
  void receive_closure(std::string_view name, LeaseId lease_id, std::uint64_t command_count,
                       InstanceId instance = kInstance) {
    LeaseRequest request{
        .is_supervisor = name == "sue", .command_count = command_count, .name = name};
    request.state.progress = stream.collect_progress(now, true);
    request.state.summary = {
        get_lease_id_digest(lease_id), get_instance_digest(instance), {}, true};
    receive_message(encode_control_message(request));
  }

  TimePoint now = kStart;
  SequenceNumber next_sequence = 0;
  OfflineRobot robot{now};
  FakeHost host;
  LeaseServer server{{.identity = {kInstance},
                      .previous_lease = StoredLease{kHolderLeaseId, "alice", false, now + 3s},
                      .store_lease = [](const auto& /*stored*/) {}},
                     robot.get_endpoint(),
                     host};
  StreamSender stream;
};

TEST_F(CommandGapTest, LogsNoGapForCommandsThatPreviousProcessMayHaveGot) {
  // The first request has passed for newer than this process, but names the previous one.
  now += 2 * kAgeBound;
  for (const std::uint64_t command_count : {10U, 20U, 30U}) {
    LeaseRequest request{.lease_id = kHolderLeaseId, .action = LeaseAction::renew, .name = "alice"};
    request.instance = command_count == 10 ? InstanceId{4} : kInstance;
    request.command_count = request.state.expired_command_count = command_count;
    receive_message(encode_control_message(request));
    now += kAgeBound;
  }
  LogBatch batch;
  ASSERT_TRUE(robot.get_core().poll_log_batch(now + 1s, batch));
  std::vector<std::pair<SequenceNumber, std::uint64_t>> gaps;
  for (const EventRecord& record : batch.events) {
    if (const auto commands = decode_settled_commands(record)) {
      gaps.emplace_back(commands->first_sequence, commands->count);
    }
  }
  EXPECT_THAT(gaps, ElementsAre(testing::Pair(get_command_sequence(kHolderLeaseId, 20), 10U)));
}

TEST_F(CommandGapTest, LostControlMessageIsNoGap) {
  receive_message(send_command());
  receive_gap();
  now += 13ms;
  (void)send_command();
  now += 19ms;
  const EncodedMessage successor = send_command();
  now += 49ms;
  receive_message(successor);
  EXPECT_EQ(count_gaps_after_request(), 1);
}

TEST_F(CommandGapTest, CommandThatIsLostOnRobotLegHasOneGap) {
  receive_message(send_command());
  std::ptrdiff_t expected_count = 0;
  for (const Duration interval : {0ms, 20ms, 200ms}) {
    (void)send_command();
    receive_gap();
    now += interval;
    receive_message(send_command());
    EXPECT_EQ(count_gaps_after_request(), ++expected_count) << interval.count();
  }
}

TEST_F(CommandGapTest, CommandThatIsLostBeforeFirstMessageOfRestartedRobotHasGap) {
  (void)send_command();
  now += 20ms;
  receive_message(send_command());
  EXPECT_EQ(count_gaps_after_request(), 1);
}

TEST_F(CommandGapTest, EachCommandOfPreemptedLeaseIsInOneGap) {
  receive_message(send_command());
  (void)send_command();
  const EncodedMessage late_command = send_command();
  (void)send_command();
  preempt_lease(LeaseId{8});
  receive_message(late_command);
  receive_closure("bob", kHolderLeaseId, 4);
  EXPECT_EQ(count_gap_datagrams(), 2);
  for (int count = 0; count < 2; ++count) {
    receive_closure("alice", kHolderLeaseId, 4);
    EXPECT_EQ(count_gap_datagrams(), 3);
  }
  EXPECT_EQ(host.deliveries.size(), 1);
}

TEST_F(CommandGapTest, CountsOfHeldLeaseNeedItsId) {
  const EncodedMessage first_command = send_command();
  (void)send_command();
  receive_message(first_command);
  now += 1s;
  receive_closure("alice", kHolderLeaseId, 2);
  EXPECT_EQ(count_gap_datagrams(), 0);
}

TEST_F(CommandGapTest, CommandsOfPreviousProcessAreNoGapIfFirstRequestIsLate) {
  receive_message(send_command());
  stream.record_batch(now, RouteId{}, {.channel = 2}, 100);
  server.handle_tick(now += 1s);
  LeaseRequest renewal{.lease_id = kHolderLeaseId, .action = LeaseAction::renew, .name = "alice"};
  renewal.state.progress = stream.collect_progress(now);
  receive_message(encode_control_message(renewal));
  EXPECT_EQ(count_gap_datagrams(), 0);
}

TEST_F(CommandGapTest, ClosureCountsAllSubstreamsOfSupervisorThatNeverGotLease) {
  for (std::uint16_t subchannel = 0; subchannel < 200; ++subchannel) {
    stream.record_batch(now, RouteId{}, {.subchannel = subchannel}, 1);
  }
  now += 20s;
  for (int count = 0; count < 5; ++count) {
    receive_closure("sue", LeaseId{8}, 200);
  }
  EXPECT_EQ(count_gap_datagrams(), 200);
}

TEST_F(CommandGapTest, CommandsOfSupervisorForPreviousProcessHaveOneGap) {
  stream.record_batch(now, RouteId{}, {}, 100);
  now += 1s;
  for (int count = 0; count < 2; ++count) {
    receive_closure("sue", LeaseId{8}, 100, InstanceId{4});
  }
  EXPECT_EQ(count_gap_datagrams(), 1);
}

TEST_F(CommandGapTest, ConnectionHasGapsUntilGatewayHasClosedItsApplicationsChannels) {
  preempt_lease(LeaseId{8});
  LeaseRequest renewal{.lease_id = LeaseId{8}, .action = LeaseAction::renew, .name = "sue"};
  for (const bool has_application_datagrams : {true, false}) {
    const Gap gap{next_sequence++, 1};
    renewal.has_application_datagrams = has_application_datagrams;
    receive_message(encode_control_message(renewal));
    server.handle_event({{}, 1, gap});
  }
  receive_gap();
  EXPECT_EQ(count_gap_datagrams(), 2);
}

}  // namespace
}  // namespace mpdgram::takeover
