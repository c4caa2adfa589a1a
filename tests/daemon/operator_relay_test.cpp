#include "daemon/takeover/operator_relay.h"

#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

constexpr PeerId kRobot{0};
constexpr PeerId kOtherRobot{1};
constexpr PeerId kAlice{2};
constexpr PeerId kBob{3};
constexpr PeerId kSupervisor{4};
constexpr SessionId kSession{7};
constexpr LeaseStatus kGrantToAlice{
    .session = kSession, .remaining_time = 3s, .operator_name = "alice"};

constexpr LeaseRequest make_acquisition(SessionId session = kSession) {
  return {.session = session, .action = LeaseAction::acquire, .name = "r1"};
}

class FakeReceiver final : public api::ForwardingReceiver {
 public:
  std::optional<TakenDatagram> take_datagram() override { return std::nullopt; }
  void settle_datagram(const DeliveryId& /*id*/, Disposition disposition) override {
    dispositions.push_back(disposition);
  }

  std::vector<Disposition> dispositions;
};

struct SentDatagram {
  PeerId peer{};
  std::string bytes;
  SendOptions options;

  template <typename Message>
  [[nodiscard]] Message decode_message() const {
    return decode_message_as<Message>(to_payload(bytes)).value();
  }
};

class FakeGateway final : public Gateway, public api::StandbyView {
 public:
  [[nodiscard]] bool has_standby(PeerId robot) const override { return robot == standby_robot; }
  SendResult send_batch(PeerId peer, Batch batch, const SendOptions& options) override {
    if (is_refusing) {
      return tl::unexpected{Refusal{RefusalReason::would_block}};
    }
    batch_sizes.push_back(batch.size());
    for (const Payload payload : batch) {
      sent.push_back({peer, to_text(payload), options});
    }
    return std::exchange(next_send_id, next_send_id + batch.size());
  }
  [[nodiscard]] std::optional<PeerId> find_robot(std::string_view name) const override {
    return name == "r1" ? std::optional{kRobot} : std::nullopt;
  }
  [[nodiscard]] const Peer* get_peer(PeerId peer) const override {
    return &peers_.at(static_cast<std::size_t>(peer));
  }
  [[nodiscard]] TimePoint get_time() const override { return kStart; }

  MOCK_METHOD(int, get_descriptor, (), (const, override));
  MOCK_METHOD(TimePoint, get_next_timeout, (), (const, override));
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
  MOCK_METHOD(Result<void>, set_gateway_list, (const GatewayList&), (override));
  MOCK_METHOD(Result<void>, set_robots, (const std::vector<Peer>&), (override));

  std::vector<SentDatagram> sent;
  std::vector<std::size_t> batch_sizes;
  bool is_refusing = false;
  std::optional<PeerId> standby_robot;
  SendId next_send_id = 0;

 private:
  std::vector<Peer> peers_{
      {"r1"}, {"r2"}, {"operator/alice"}, {"operator/bob"}, {"supervisor/sue"}};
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

  Delivery make_delivery(PeerId peer, ChannelId channel, Payload payload) {
    return {peer,         1, 42, channel, kStart, kStart + 150ms, payload, Receipt{receiver, {}},
            Priority::low};
  }

  void clear_records() {
    operator_side.sent.clear();
    operator_side.batch_sizes.clear();
    robot_side.sent.clear();
    receiver.dispositions.clear();
  }

  void run_workers() {
    robot_relay.handle_messages();
    operator_relay.handle_messages();
    robot_relay.handle_messages();
  }

  void receive_message(PeerId peer, const ControlMessage& message) {
    clear_records();
    const EncodedMessage bytes = encode_control_message(message);
    const Delivery delivery = make_delivery(peer, kControlChannel, bytes);
    if (peer >= kAlice) {
      operator_relay.handle_operator_delivery(delivery);
    } else {
      robot_relay.handle_robot_delivery(delivery);
    }
    run_workers();
  }

  void receive_uplink(PeerId robot, const std::string& text) {
    clear_records();
    robot_relay.handle_robot_delivery(make_delivery(robot, 2, to_payload(text)));
    run_workers();
  }

  /// Receives those datagrams of frames of three that have the given sequence numbers.
  void receive_slices(std::initializer_list<std::uint64_t> sequences,
                      Priority priority = Priority::low) {
    for (const std::uint64_t sequence : sequences) {
      Delivery delivery = make_delivery(kRobot, 2, {});
      delivery.sequence = sequence;
      delivery.priority = priority;
      delivery.starts_batch = sequence % 3 == 0;
      delivery.ends_batch = sequence % 3 == 2;
      robot_relay.handle_robot_delivery(delivery);
      run_workers();
    }
  }

  void grant_lease_to_alice() {
    receive_message(kAlice, make_acquisition());
    receive_message(kRobot, kGrantToAlice);
  }

  FakeReceiver receiver;
  std::vector<Event> lease_events;
  RelayMailboxes mailboxes;
  ChannelCounters counters;
  FakeGateway operator_side;
  FakeGateway robot_side;
  OperatorRelay operator_relay{operator_side, mailboxes, 0, counters, nullptr};
  OperatorRelay robot_relay{robot_side, mailboxes, 1, counters,
                            [this](const Event& event) { lease_events.push_back(event); }};
};

TEST_F(OperatorRelayTest, ForwardsRequestWithAuthenticatedOperatorName) {
  receive_message(kAlice, make_acquisition());
  EXPECT_EQ(robot_side.sent.at(0).peer, kRobot);
  EXPECT_EQ(robot_side.sent.at(0).decode_message<LeaseRequest>().name, "alice");
  EXPECT_EQ(operator_side.sent.at(0).decode_message<GatewayAnswer>().progress,
            RequestProgress::forwarded);
}

TEST_F(OperatorRelayTest, CommandKeepsItsDeadlineAndPriority) {
  grant_lease_to_alice();
  receive_message(kAlice, Command{kSession, 0, 1, to_payload("go")});
  const SentDatagram& sent = robot_side.sent.at(0);
  EXPECT_EQ(to_text(sent.decode_message<Command>().payload), "go");
  EXPECT_EQ(sent.options.capture_time, kStart);
  EXPECT_EQ(sent.options.lifetime, 150ms);
  EXPECT_EQ(sent.options.priority, Priority::low);
}

TEST_F(OperatorRelayTest, DropsCommandWithSessionOfAnotherOperator) {
  receive_message(kBob, make_acquisition());
  grant_lease_to_alice();
  receive_message(kBob, Command{kSession, 0, 1, to_payload("go")});
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(OperatorRelayTest, ForwardsGapOfHolderOnly) {
  receive_message(kBob, make_acquisition(SessionId{8}));
  grant_lease_to_alice();
  clear_records();
  operator_relay.handle_operator_event({kBob, 1, Gap{5, 2}});
  operator_relay.handle_operator_event({kAlice, 1, Gap{5, 2}});
  run_workers();
  ASSERT_EQ(robot_side.sent.size(), 1);
  EXPECT_TRUE(decode_message_as<RelayedGap>(to_payload(robot_side.sent[0].bytes)));
}

TEST_F(OperatorRelayTest, ReportsRefusedCommandAsGapBeforeNextCommand) {
  grant_lease_to_alice();
  for (const bool is_refusing : {true, false}) {
    robot_side.is_refusing = is_refusing;
    receive_message(kAlice, Command{kSession, 0, 1, to_payload("go")});
  }
  ASSERT_EQ(robot_side.sent.size(), 2);
  EXPECT_TRUE(decode_message_as<RelayedGap>(to_payload(robot_side.sent[0].bytes)));
}

TEST_F(OperatorRelayTest, RelaysUplinkToHolderOnly) {
  receive_message(kBob, make_acquisition(SessionId{8}));
  grant_lease_to_alice();
  receive_uplink(kRobot, "frame");
  ASSERT_EQ(operator_side.sent.size(), 1);
  EXPECT_EQ(operator_side.sent[0].peer, kAlice);
  EXPECT_EQ(operator_side.sent[0].decode_message<RelayedDatagram>().sequence, 42);
}

TEST_F(OperatorRelayTest, IgnoresOperatorMessagesFromRobot) {
  grant_lease_to_alice();
  receive_message(kOtherRobot, make_acquisition());
  ASSERT_THAT(robot_side.sent, ElementsAre(testing::Field(&SentDatagram::peer, kOtherRobot)));
  EXPECT_EQ(robot_side.sent[0].decode_message<GatewayAnswer>().progress,
            RequestProgress::not_operator);
  receive_message(kOtherRobot, Command{kSession, 0, 1, to_payload("go")});
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(OperatorRelayTest, RobotCannotReachOperatorOfAnotherRobot) {
  grant_lease_to_alice();
  receive_message(kOtherRobot, kGrantToAlice);
  receive_uplink(kOtherRobot, "frame");
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(OperatorRelayTest, RequestDoesNotApplyToNextConnectionOfOperator) {
  grant_lease_to_alice();
  operator_relay.handle_operator_event({kAlice, 2, Connected{}});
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

TEST_F(OperatorRelayTest, RelaysNothingOnNextConnectionWithSameKeyBeforeItsStatus) {
  grant_lease_to_alice();
  robot_relay.handle_robot_event({kRobot, 2, Connected{}});
  receive_uplink(kRobot, "frame");
  EXPECT_THAT(operator_side.sent, IsEmpty());
  receive_message(kAlice, Command{kSession});
  EXPECT_THAT(robot_side.sent, IsEmpty());
  EXPECT_THAT(lease_events,
              ElementsAre(Event{kRobot, 1, LeaseChange{"alice"}}, Event{kRobot, 1, LeaseChange{}}));
}

TEST_F(OperatorRelayTest, CommandsWaitForRobotWithStandbyConnection) {
  robot_relay.handle_robot_event({kRobot, 1, Reset{}});
  receive_message(kAlice,
                  LeaseRequest{.session = kSession, .action = LeaseAction::renew, .name = "r1"});
  robot_side.standby_robot = kRobot;
  robot_relay.send_notices();
  run_workers();
  EXPECT_EQ(operator_side.sent.at(0).decode_message<GatewayAnswer>().progress,
            RequestProgress::standby);
  receive_message(kAlice, Command{kSession});
  EXPECT_THAT(robot_side.sent, IsEmpty());
  robot_relay.handle_robot_event({kRobot, 2, Connected{}});
  EXPECT_EQ(robot_side.sent.at(0).decode_message<Command>().session, kSession);
}

TEST_F(OperatorRelayTest, HidesSessionOfHolderFromOtherOperators) {
  receive_message(kBob, make_acquisition(SessionId{8}));
  grant_lease_to_alice();
  ASSERT_EQ(operator_side.sent.size(), 2);
  for (const SentDatagram& sent : operator_side.sent) {
    const auto status =
        decode_message_as<LeaseStatus>(sent.decode_message<RelayedDatagram>().payload);
    EXPECT_EQ(status.value().session, sent.peer == kAlice ? kSession : SessionId{});
  }
}

TEST_F(OperatorRelayTest, ForwardsWhatArrivesOfEachFrameAsOneBatch) {
  grant_lease_to_alice();
  clear_records();
  receive_slices({0, 1, 2, 3, 4, 6, 8, 10});
  robot_relay.handle_robot_event({kRobot, 1, Gap{9, 1}});
  run_workers();
  EXPECT_THAT(operator_side.batch_sizes, ElementsAre(3, 2, 2));
  robot_relay.handle_robot_event({kRobot, 1, Gap{11, 1}});
  run_workers();
  EXPECT_THAT(operator_side.batch_sizes, ElementsAre(3, 2, 2, 1));
}

TEST_F(OperatorRelayTest, DropsLowestPriorityOnFullLinkAndTellsRobot) {
  grant_lease_to_alice();
  clear_records();
  operator_side.is_refusing = true;
  receive_slices({3, 4, 5});
  receive_slices({6, 7, 8}, Priority::normal);
  ASSERT_EQ(robot_side.sent.size(), 1);
  EXPECT_THAT(robot_side.sent[0].decode_message<RelayedLoss>(), testing::FieldsAre(1, 3, 3));
  operator_side.is_refusing = false;
  operator_relay.handle_operator_event({kAlice, 1, Writable{}});
  ASSERT_THAT(operator_side.batch_sizes, ElementsAre(3));
  EXPECT_EQ(operator_side.sent[0].decode_message<RelayedDatagram>().sequence, 6);
}

TEST_F(OperatorRelayTest, PassesLossHintOfOperatorLegToRobotWithoutSettling) {
  grant_lease_to_alice();
  clear_records();
  receive_slices({3, 4, 5});
  operator_relay.handle_operator_event({kAlice, 1, LossHint{operator_side.next_send_id - 2, 1}});
  run_workers();
  EXPECT_THAT(robot_side.sent.at(0).decode_message<RelayedLoss>(), testing::FieldsAre(1, 4, 1));
  EXPECT_THAT(receiver.dispositions, IsEmpty());
}

TEST_F(OperatorRelayTest, PassesLossHintThatFollowsOutcome) {
  grant_lease_to_alice();
  receive_uplink(kRobot, "frame");
  const SendId send_id = operator_side.next_send_id - 1;
  operator_relay.handle_operator_event({kAlice, 1, OutcomeReport{send_id, 1, Outcome::unknown}});
  operator_relay.handle_operator_event({kAlice, 1, LossHint{send_id, 1}});
  run_workers();
  EXPECT_EQ(robot_side.sent.at(0).decode_message<RelayedLoss>().first_sequence, 42);
  EXPECT_THAT(receiver.dispositions, ElementsAre(Disposition::unknown));
}

TEST_F(OperatorRelayTest, RoleOfKeyDecidesSupervisorFlag) {
  LeaseRequest request = make_acquisition();
  request.is_supervisor = true;
  receive_message(kAlice, request);
  EXPECT_FALSE(robot_side.sent.at(0).decode_message<LeaseRequest>().is_supervisor);
  receive_message(kSupervisor, make_acquisition());
  EXPECT_TRUE(robot_side.sent.at(0).decode_message<LeaseRequest>().is_supervisor);
}

TEST_F(OperatorRelayTest, ForwardsCommandOfSupervisorBeforeGrant) {
  grant_lease_to_alice();
  receive_message(kSupervisor, make_acquisition(SessionId{8}));
  receive_message(kSupervisor, Command{SessionId{8}});
  EXPECT_EQ(robot_side.sent.at(0).decode_message<Command>().session, SessionId{8});
}

TEST_F(OperatorRelayTest, SettlesCommandWithOutcomeOfSecondLeg) {
  grant_lease_to_alice();
  for (const auto& [outcome, expected_disposition] :
       {std::pair{Outcome::delivered, Disposition::delivered},
        {Outcome::unknown, Disposition::unknown},
        {Outcome::refused, Disposition::dropped}}) {
    receive_message(kAlice, Command{kSession});
    EXPECT_THAT(receiver.dispositions, IsEmpty());
    robot_relay.handle_robot_event(
        {kRobot, 1, OutcomeReport{robot_side.next_send_id - 1, 1, outcome}});
    run_workers();
    EXPECT_THAT(receiver.dispositions, ElementsAre(expected_disposition));
  }
}

TEST_F(OperatorRelayTest, CommandWithoutOutcomeOfSecondLegBecomesUnknown) {
  grant_lease_to_alice();
  receive_message(kAlice, Command{kSession});
  operator_relay.remove_expired_state(kStart + 3s);
  EXPECT_THAT(receiver.dispositions, ElementsAre(Disposition::unknown));
}

TEST_F(OperatorRelayTest, ReportsRefusalsOfBothLegsToOperator) {
  grant_lease_to_alice();
  robot_side.is_refusing = operator_side.is_refusing = true;
  receive_message(kAlice, Command{kSession});
  receive_uplink(kRobot, "frame");
  receive_message(kAlice, make_acquisition());
  operator_side.is_refusing = false;
  receive_message(kAlice, make_acquisition());
  ASSERT_EQ(operator_side.sent.size(), 2);
  EXPECT_THAT(operator_side.sent[0].decode_message<DropReport>(),
              testing::FieldsAre(Direction::commands, MissCause::robot_link_full, 1));
  EXPECT_THAT(operator_side.sent[1].decode_message<DropReport>(),
              testing::FieldsAre(Direction::uplink, MissCause::operator_link_full, 1));
}

TEST_F(OperatorRelayTest, AnswersUnknownMessageButNotTheAnswer) {
  operator_relay.handle_operator_delivery(
      make_delivery(kAlice, kControlChannel, to_payload("\x21")));
  EXPECT_EQ(operator_side.sent.at(0).decode_message<Unsupported>().first_byte, 0x21);
  receive_message(kAlice, Unsupported{});
  EXPECT_THAT(operator_side.sent, IsEmpty());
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
