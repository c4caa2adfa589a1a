// Observers, and requests for robots that are elsewhere.

#include "takeover/relay_fixture.h"

namespace mpdgram::takeover {
namespace {

LeaseRequest make_observation(std::vector<ChannelId> channels = {2}, std::string_view name = "r1") {
  return {.name = name, .read_channels = std::move(channels), .is_observing = true};
}

class ObserverTest : public RelayTest {
 protected:
  /// Subscribes kObserver, and has the robot confirm that with `status`.
  void start_observing(LeaseStatus status = {}, const LeaseRequest& request = make_observation()) {
    receive_message(kObserver, request);
    status.observed_channels = request.read_channels;
    receive_message(kRobot, status);
  }
  [[nodiscard]] std::vector<PeerId> list_recipients() const {
    std::vector<PeerId> peers;
    peers.reserve(operator_side.sent.size());
    for (const SentDatagram& sent : operator_side.sent) {
      peers.push_back(sent.peer);
    }
    return peers;
  }
  void advance_time(Duration duration) {
    operator_side.now = robot_side.now += duration;
    operator_relay.handle_tick(operator_side.now);
    robot_relay.handle_tick(robot_side.now);
  }
};

TEST_F(ObserverTest, RobotNumbersChannelBeforeItLearnsOfReader) {
  receive_message(kRobot, LeaseStatus{});
  receive_message(kObserver, make_observation());
  EXPECT_THAT(robot_side.sent.at(0).decode_message<LeaseRequest>().observed_channels,
              ElementsAre(2));
  EXPECT_THAT(robot_side.read_channels, IsEmpty());
  receive_message(kRobot, LeaseStatus{.observed_channels = {2}});
  EXPECT_THAT(robot_side.read_channels, ElementsAre(2));
}

TEST_F(ObserverTest, RobotKeepsNumberingChannelsOfHolderThatObserves) {
  acquire_lease_for_alice();
  for (const bool is_observing : {false, true}) {
    LeaseRequest request = make_observation({5});
    request.lease_id = kLeaseId;
    request.action = LeaseAction::renew;
    request.is_observing = is_observing;
    receive_message(kAlice, request);
    EXPECT_EQ(robot_side.sent.at(0).decode_message<LeaseRequest>().observed_channels,
              is_observing ? std::vector<ChannelId>{5} : std::vector<ChannelId>{});
  }
}

TEST_F(ObserverTest, ObserverReadsUndrivenRobotAndSettlesNothing) {
  start_observing();
  receive_uplink(kRobot, "frame");
  const auto datagram = operator_side.sent.at(0).decode_message<RelayedDatagram>();
  EXPECT_EQ(to_text(datagram.payload), "frame");
  EXPECT_EQ(datagram.stream, get_stream_id("r1", {}));
  EXPECT_THAT(receiver.dispositions, ElementsAre(Disposition::dropped));
}

TEST_F(ObserverTest, WorkerGetsOneMessageForAllOfItsObservers) {
  receive_message(kBob, make_observation());
  receive_message(kSupervisor, make_observation({3}));
  start_observing();
  clear_records();
  handle_delivery(make_uplink_delivery());
  EXPECT_EQ(queues[0].size(), 1);
  run_workers();
  EXPECT_THAT(list_recipients(), ElementsAre(kBob, kObserver));
}

TEST_F(ObserverTest, FullObserverLinkChangesNothingForDriver) {
  acquire_lease_for_alice();
  start_observing(kAliceHoldsLease);
  operator_side.refusing_peer = kObserver;
  receive_uplink(kRobot, "frame");
  EXPECT_THAT(list_recipients(), ElementsAre(kAlice));
  EXPECT_THAT(robot_side.sent, IsEmpty());
  EXPECT_THAT(receiver.dispositions, IsEmpty());
  handle_event({kAlice, 1,
                OutcomeReport{.count = 1,
                              .outcome = Outcome::delivered,
                              .first_token = operator_side.sent.at(0).options.token}});
  run_workers();
  EXPECT_THAT(receiver.dispositions, ElementsAre(Disposition::delivered));
}

TEST_F(ObserverTest, ObserverDoesNotHideLossOnDriverLeg) {
  acquire_lease_for_alice();
  start_observing(kAliceHoldsLease);
  operator_side.refusing_peer = kAlice;
  receive_uplink(kRobot, "frame");
  EXPECT_THAT(list_recipients(), ElementsAre(kObserver));
  EXPECT_THAT(receiver.dispositions, ElementsAre(Disposition::dropped));
}

TEST_F(ObserverTest, ObserversTakeAtMostHalfOfWorkerQueue) {
  acquire_lease_for_alice();
  start_observing(kAliceHoldsLease);
  clear_records();
  for (std::size_t index = 0; index < FakeBus::kCapacity; ++index) {
    handle_delivery(make_uplink_delivery());
  }
  run_workers();
  EXPECT_GE(std::ranges::count(list_recipients(), kAlice), 3 * FakeBus::kCapacity / 4);
}

TEST_F(ObserverTest, ObserverReadsCommandsWithoutTheirLeaseId) {
  acquire_lease_for_alice();
  LeaseRequest request = make_observation();
  request.command_channels = {1};
  start_observing(kAliceHoldsLease, request);
  receive_message(kAlice, Command{kLeaseId, 0, {4}, to_payload("other")});
  EXPECT_THAT(operator_side.sent, IsEmpty());
  receive_message(kAlice, Command{kLeaseId, 1, {1}, to_payload("go")});
  ASSERT_THAT(list_recipients(), ElementsAre(kObserver));
  const auto datagram = operator_side.sent[0].decode_message<RelayedDatagram>();
  EXPECT_EQ(to_text(datagram.payload), "go");
  EXPECT_EQ(datagram.command_term, 1);
  EXPECT_EQ(operator_side.sent[0].options.token, 0);
}

TEST_F(ObserverTest, ObserverCanNeitherAcquireNorCommand) {
  // Not even a robot that names it as the holder changes that.
  receive_message(kRobot,
                  LeaseStatus{.lease_id = kLeaseId, .remaining_time = 3s, .operator_name = "olga"});
  for (const LeaseAction action : {LeaseAction::acquire, LeaseAction::renew}) {
    LeaseRequest request = make_acquisition();
    request.action = action;
    request.is_supervisor = true;
    receive_message(kObserver, request);
    EXPECT_THAT(
        operator_side.list_messages<GatewayAnswer>(),
        ElementsAre(testing::Field(&GatewayAnswer::progress, RequestProgress::not_permitted)));
    for (const LeaseRequest& forwarded : robot_side.list_messages<LeaseRequest>()) {
      EXPECT_EQ(forwarded.action, LeaseAction::query);
      EXPECT_FALSE(forwarded.is_supervisor);
    }
    receive_message(kObserver, Command{kLeaseId});
    EXPECT_THAT(robot_side.sent, IsEmpty());
  }
}

TEST_F(ObserverTest, ObservingSupervisorAnnouncesNoPreemption) {
  receive_message(kSupervisor, make_observation());
  EXPECT_FALSE(robot_side.sent.at(0).decode_message<LeaseRequest>().is_supervisor);
}

TEST_F(ObserverTest, ObserversCauseOneReaderChangePerSecondAtDrivenRobot) {
  acquire_lease_for_alice();
  robot_side.read_change_count = 0;
  for (std::uint32_t step = 0; step < 25; ++step) {
    LeaseRequest request = make_observation({2, static_cast<ChannelId>(3 + step % 2)});
    request.state.reader_version = step;
    start_observing(kAliceHoldsLease, request);
    advance_time(kTickInterval);
  }
  EXPECT_EQ(robot_side.read_change_count, 3);
}

TEST_F(ObserverTest, SecondObserverOfChannelGetsKeyframe) {
  start_observing();
  advance_time(1s);
  robot_side.read_change_count = 0;
  receive_message(kBob, make_observation());
  receive_message(kBob, make_observation());
  EXPECT_EQ(robot_side.read_change_count, 1);
}

TEST_F(ObserverTest, ObserversSendNoRequestsToDrivenRobot) {
  acquire_lease_for_alice();
  start_observing(kAliceHoldsLease);
  advance_time(kTickInterval);
  receive_message(kObserver, make_observation());
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(ObserverTest, ObservedRobotYieldsToDrivenOneOnTheSameLeg) {
  handle_event({kOtherRobot, 1, Connected{}});
  receive_message(kAlice, make_observation({2}, "r2"));
  receive_message(kOtherRobot, LeaseStatus{});
  acquire_lease_for_alice();
  clear_records();
  for (const PeerId robot : {kRobot, kOtherRobot}) {
    Delivery delivery = make_uplink_delivery();
    delivery.peer = robot;
    delivery.priority = Priority::high;
    handle_delivery(delivery);
    run_workers();
  }
  ASSERT_EQ(operator_side.sent.size(), 2);
  EXPECT_EQ(operator_side.sent[0].options.priority, Priority::high);
  EXPECT_EQ(operator_side.sent[1].options.priority, Priority::low);
  EXPECT_NE(operator_side.sent[0].options.subchannel, operator_side.sent[1].options.subchannel);
}

TEST_F(ObserverTest, LeaseIdNeverCommandsSecondRobot) {
  handle_event({kOtherRobot, 1, Connected{}});
  acquire_lease_for_alice();
  receive_message(kOtherRobot, kAliceHoldsLease);
  LeaseRequest request = make_renewal();
  request.name = "r2";
  receive_message(kAlice, request);
  receive_message(kAlice, Command{kLeaseId});
  EXPECT_THAT(robot_side.sent, ElementsAre(testing::Field(&SentDatagram::peer, kRobot)));
}

TEST_F(ObserverTest, RequestForAbsentRobotReachesNoOtherWorker) {
  const EncodedMessage bytes = encode_control_message(make_observation({2}, "r2"));
  handle_delivery(make_delivery(kObserver, kControlChannel, bytes));
  EXPECT_THAT(queues, testing::Each(IsEmpty()));
  EXPECT_THAT(operator_side.sent.at(0).decode_message<GatewayAnswer>(),
              testing::FieldsAre(RequestProgress::elsewhere, false, "r2", false));
}

TEST_F(ObserverTest, ParkedRequestSubscribesWhenRobotArrives) {
  receive_message(kObserver, make_observation({2}, "r2"));
  advance_time(kParkedRequestTimeout - 1s);
  handle_event({kOtherRobot, 1, Connected{}});
  run_workers();
  EXPECT_EQ(operator_side.list_messages<GatewayAnswer>().back().progress,
            RequestProgress::idle_standby);
  EXPECT_THAT(robot_side.read_channels, ElementsAre(2));
  receive_uplink(kOtherRobot, "before the status");
  receive_message(kOtherRobot, LeaseStatus{});
  EXPECT_EQ(operator_side.list_messages<RelayedDatagram>().size(), 1);
}

TEST_F(ObserverTest, RobotThatReturnsAtOnceRenewsParkedRequest) {
  start_observing();
  handle_event({kRobot, 1, Reset{}});
  receive_message(kObserver, make_observation());
  advance_time(2s);
  handle_event({kRobot, 2, Connected{}});
  advance_time(2s);
  receive_message(kRobot, LeaseStatus{});
  EXPECT_EQ(operator_side.list_messages<RelayedMessage>().size(), 1);
}

TEST_F(ObserverTest, BatchThatIsCompleteAfterAcquisitionAwaitsOutcomeOfHolder) {
  start_observing();
  receive_slices({0, 1});
  acquire_lease_for_alice();
  receive_slices({2});
  const auto sent = std::ranges::find_if(
      operator_side.sent, [](const SentDatagram& datagram) { return datagram.options.token != 0; });
  ASSERT_NE(sent, operator_side.sent.end());
  receiver.dispositions.clear();
  handle_event(
      {kAlice, 1,
       OutcomeReport{
           .count = 3, .outcome = Outcome::delivered, .first_token = sent->options.token}});
  run_workers();
  EXPECT_EQ(std::ranges::count(receiver.dispositions, Disposition::delivered), 3);
}

TEST_F(ObserverTest, SilentOperatorOfParkedRequestGetsAnswersButNoDatagrams) {
  start_observing();
  handle_event({kRobot, 2, Connected{}});
  receive_message(kRobot, LeaseStatus{});
  advance_time(4s);
  receive_uplink(kRobot, "frame");
  advance_time(kTickInterval);
  run_workers();
  EXPECT_THAT(operator_side.list_messages<RelayedDatagram>(), IsEmpty());
  EXPECT_THAT(operator_side.list_messages<GatewayAnswer>(), testing::Not(IsEmpty()));
}

TEST_F(ObserverTest, ParkedRequestNeverAcquires) {
  LeaseRequest request = make_acquisition();
  request.name = "r2";
  receive_message(kAlice, request);
  handle_event({kOtherRobot, 1, Connected{}});
  receive_message(kOtherRobot, LeaseStatus{});
  advance_time(kTickInterval);
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(ObserverTest, ParkedRequestEndsWithCancellationOrTimeout) {
  receive_message(kBob, make_observation({2}, "r2"));
  advance_time(kParkedRequestTimeout);
  receive_message(kObserver, make_observation({2}, "r2"));
  receive_message(kObserver, LeaseRequest{.name = "r2"});
  clear_records();
  handle_event({kOtherRobot, 1, Connected{}});
  run_workers();
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(ObserverTest, RepeatsResetOfRobotThatHasLeftTheDirectory) {
  handle_event({kRobot, 1, Reset{ResetReason::timeout}});
  receive_message(kBob, make_observation());
  LeaseRequest request = make_observation();
  request.state.robot_epoch = 1;
  receive_message(kObserver, request);
  EXPECT_THAT(operator_side.list_messages<RelayedReset>(),
              ElementsAre(testing::FieldsAre(1, Reset{ResetReason::timeout}, "r1")));
}

TEST_F(ObserverTest, GetsCommandOfSupervisorOnceRobotHasNamedItsTerm) {
  LeaseRequest observation = make_observation();
  observation.command_channels = {0};
  start_observing(kAliceHoldsLease, observation);
  receive_message(kSupervisor, make_acquisition(LeaseId{8}));
  receive_message(kSupervisor, Command{LeaseId{8}, 0, {}, to_payload("stop")});
  EXPECT_THAT(operator_side.list_messages<RelayedDatagram>(), IsEmpty());
  receive_message(kRobot, LeaseStatus{.term = 4,
                                      .lease_id = LeaseId{8},
                                      .remaining_time = 3s,
                                      .is_supervisor = true,
                                      .operator_name = "sue"});
  EXPECT_THAT(operator_side.list_messages<RelayedDatagram>(),
              ElementsAre(testing::Field(&RelayedDatagram::command_term, 5)));
}

}  // namespace
}  // namespace mpdgram::takeover
