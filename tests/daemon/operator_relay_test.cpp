#include "daemon/takeover/operator_relay.h"

#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

constexpr PeerId kRobot{0};
constexpr PeerId kOtherRobot{1};
constexpr PeerId kAlice{2};
constexpr PeerId kBob{3};
constexpr SessionId kSession{7};

struct SentDatagram {
  PeerId peer{};
  std::string bytes;
  SendOptions options;

  template <typename Message>
  [[nodiscard]] Message decode_message() const {
    return decode_message_as<Message>(to_payload(bytes)).value();
  }
};

class FakeGateway final : public Gateway {
 public:
  SendResult send_batch(PeerId peer, Batch batch, const SendOptions& options) override {
    if (is_refusing) {
      return tl::unexpected{Refusal{RefusalReason::would_block}};
    }
    for (const Payload payload : batch) {
      sent.push_back({peer, to_text(payload), options});
    }
    return 0;
  }
  [[nodiscard]] std::optional<PeerId> find_robot(std::string_view name) const override {
    return name == robot_.name ? std::optional{kRobot} : std::nullopt;
  }
  [[nodiscard]] const Peer* get_peer(PeerId /*peer*/) const override { return &robot_; }

  MOCK_METHOD(int, get_descriptor, (), (const, override));
  MOCK_METHOD(TimePoint, get_next_timeout, (), (const, override));
  MOCK_METHOD(TimePoint, get_time, (), (const, override));
  MOCK_METHOD(void, process, (), (override));
  MOCK_METHOD(std::optional<Datagram>, receive, (), (override));
  MOCK_METHOD(std::optional<Event>, poll_event, (), (override));
  MOCK_METHOD(Statistics, get_statistics, (), (const, override));
  MOCK_METHOD(void, close, (), (override));
  MOCK_METHOD(bool, is_closed, (), (const, override));
  MOCK_METHOD(SendRate, get_send_rate, (PeerId), (const, override));
  MOCK_METHOD(SocketAddress, get_listen_address, (), (const, override));
  MOCK_METHOD(Result<void>, set_profile, (PeerId, Profile), (override));
  MOCK_METHOD(Result<void>, set_weight, (PeerId, unsigned), (override));
  MOCK_METHOD(Result<void>, set_robots, (const std::vector<Peer>&), (override));

  std::vector<SentDatagram> sent;
  bool is_refusing = false;

 private:
  Peer robot_{.name = "r1"};
};

/// The operators are on worker 0, and the robots on worker 1.
class OperatorRelayTest : public testing::Test {
 protected:
  static constexpr std::size_t kMailboxCapacity = 4;

  OperatorRelayTest() {
    mailboxes.push_back(Mailbox<RelayMessage>::open(kMailboxCapacity).value());
    mailboxes.push_back(Mailbox<RelayMessage>::open(kMailboxCapacity).value());
    robot_relay.handle_robot_event({kRobot, 1, Connected{}});
  }

  static Delivery make_delivery(PeerId peer, ChannelId channel, Payload payload) {
    return {peer, 1, 42, channel, kStart, kStart + 150ms, payload};
  }

  /// Afterwards the two `sent` lists hold the result of the waiting messages only.
  void run_workers() {
    operator_side.sent.clear();
    robot_side.sent.clear();
    robot_relay.handle_messages();
    operator_relay.handle_messages();
  }

  void receive_message(PeerId peer, const ControlMessage& message) {
    ControlBuffer buffer;
    const Delivery delivery =
        make_delivery(peer, kControlChannel, encode_control_message(message, buffer));
    if (peer == kAlice || peer == kBob) {
      operator_relay.handle_operator_delivery(delivery, peer == kAlice ? "alice" : "bob");
    } else {
      robot_relay.handle_robot_delivery(delivery);
    }
    run_workers();
  }

  void receive_uplink(PeerId robot, const std::string& text) {
    robot_relay.handle_robot_delivery(make_delivery(robot, 2, to_payload(text)));
    run_workers();
  }

  void grant_lease_to_alice() {
    receive_message(kAlice, LeaseRequest{kSession, false, "r1"});
    receive_message(kRobot, LeaseStatus{kSession, 3s, "alice"});
  }

  RelayMailboxes mailboxes;
  ChannelCounters counters;
  FakeGateway operator_side;
  FakeGateway robot_side;
  OperatorRelay operator_relay{operator_side, mailboxes, 0, counters};
  OperatorRelay robot_relay{robot_side, mailboxes, 1, counters};
};

TEST_F(OperatorRelayTest, ForwardsRequestWithAuthenticatedOperatorName) {
  receive_message(kAlice, LeaseRequest{kSession, false, "r1"});
  EXPECT_EQ(robot_side.sent.at(0).peer, kRobot);
  EXPECT_EQ(robot_side.sent.at(0).decode_message<LeaseRequest>().name, "alice");
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(OperatorRelayTest, CommandKeepsItsDeadlineAndPriority) {
  grant_lease_to_alice();
  receive_message(kAlice, Command{kSession, 1, Priority::low, to_payload("go")});
  const SentDatagram& sent = robot_side.sent.at(0);
  EXPECT_EQ(to_text(sent.decode_message<Command>().payload), "go");
  EXPECT_EQ(sent.options.capture_time, kStart);
  EXPECT_EQ(sent.options.lifetime, 150ms);
  EXPECT_EQ(sent.options.priority, Priority::low);
}

TEST_F(OperatorRelayTest, DropsCommandWithSessionOfAnotherOperator) {
  receive_message(kBob, LeaseRequest{kSession, false, "r1"});
  grant_lease_to_alice();
  receive_message(kBob, Command{kSession, 1, Priority::high, to_payload("go")});
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(OperatorRelayTest, ForwardsGapOfHolderOnly) {
  receive_message(kBob, LeaseRequest{SessionId{8}, false, "r1"});
  grant_lease_to_alice();
  operator_relay.handle_operator_event({kBob, 1, Gap{5, 2}}, "bob");
  operator_relay.handle_operator_event({kAlice, 1, Gap{5, 2}}, "alice");
  run_workers();
  ASSERT_EQ(robot_side.sent.size(), 1);
  EXPECT_TRUE(decode_message_as<RelayedGap>(to_payload(robot_side.sent[0].bytes)));
}

TEST_F(OperatorRelayTest, ReportsRefusedCommandAsGapBeforeNextCommand) {
  grant_lease_to_alice();
  for (const bool is_refusing : {true, false}) {
    robot_side.is_refusing = is_refusing;
    receive_message(kAlice, Command{kSession, 1, Priority::high, to_payload("go")});
  }
  ASSERT_EQ(robot_side.sent.size(), 2);
  EXPECT_TRUE(decode_message_as<RelayedGap>(to_payload(robot_side.sent[0].bytes)));
}

TEST_F(OperatorRelayTest, RelaysUplinkToHolderOnly) {
  receive_message(kBob, LeaseRequest{SessionId{8}, false, "r1"});
  grant_lease_to_alice();
  receive_uplink(kRobot, "frame");
  ASSERT_EQ(operator_side.sent.size(), 1);
  EXPECT_EQ(operator_side.sent[0].peer, kAlice);
  EXPECT_EQ(operator_side.sent[0].decode_message<RelayedDatagram>().sequence, 42);
}

TEST_F(OperatorRelayTest, IgnoresOperatorMessagesFromRobot) {
  grant_lease_to_alice();
  receive_message(kOtherRobot, LeaseRequest{kSession, true, "r1"});
  EXPECT_THAT(robot_side.sent, IsEmpty());
  receive_message(kOtherRobot, Command{kSession, 1, Priority::high, to_payload("go")});
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(OperatorRelayTest, RobotCannotReachOperatorOfAnotherRobot) {
  grant_lease_to_alice();
  receive_message(kOtherRobot, LeaseStatus{kSession, 3s, "alice"});
  receive_uplink(kOtherRobot, "frame");
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(OperatorRelayTest, RequestDoesNotApplyToNextConnectionOfOperator) {
  grant_lease_to_alice();
  operator_relay.handle_operator_event({kAlice, 2, Connected{}}, "alice");
  receive_uplink(kRobot, "frame");
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(OperatorRelayTest, StopsRelayingWhenLeaseExpires) {
  grant_lease_to_alice();
  robot_relay.remove_expired_state(kStart + 3s);
  receive_uplink(kRobot, "frame");
  EXPECT_THAT(operator_side.sent, IsEmpty());
  EXPECT_THAT(robot_relay.get_lease_holder(kRobot), IsEmpty());
}

TEST_F(OperatorRelayTest, CountsOverflowOfMailbox) {
  grant_lease_to_alice();
  for (std::size_t index = 0; index <= kMailboxCapacity; ++index) {
    robot_relay.handle_robot_delivery(make_delivery(kRobot, 2, {}));
  }
  EXPECT_EQ(counters.dropped[static_cast<std::size_t>(ChannelDropReason::relay_overflow)], 1);
}

}  // namespace
}  // namespace mpdgram::daemon
