#include "daemon/relay_fixture.h"

namespace mpdgram::daemon {
namespace {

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

TEST_F(OperatorRelayTest, AnswersUnknownMessageButNotTheAnswer) {
  operator_relay.handle_operator_delivery(
      make_delivery(kAlice, kControlChannel, to_payload("\x21")));
  EXPECT_EQ(operator_side.sent.at(0).decode_message<Unsupported>().first_byte, 0x21);
  receive_message(kAlice, Unsupported{});
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

}  // namespace
}  // namespace mpdgram::daemon
