#include "daemon/relay_fixture.h"

namespace mpdgram::daemon {
namespace {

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

TEST_F(OperatorRelayTest, NextRequestEndsBatchOfCommandsWhoseEndWasNeverSent) {
  grant_lease_to_alice();
  const EncodedMessage bytes = encode_control_message(Command{kSession});
  Delivery delivery = make_delivery(kAlice, kControlChannel, bytes);
  delivery.ends_batch = false;
  operator_relay.handle_operator_delivery(delivery);
  receive_message(kAlice, make_acquisition());
  EXPECT_EQ(robot_side.sent.at(0).decode_message<Command>().session, kSession);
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

TEST_F(OperatorRelayTest, CountsOverflowOfMailbox) {
  grant_lease_to_alice();
  for (std::size_t index = 0; index <= kMailboxCapacity; ++index) {
    robot_relay.handle_robot_delivery(make_delivery(kRobot, 2, {}));
  }
  EXPECT_EQ(counters.dropped[static_cast<std::size_t>(ChannelDropReason::relay_overflow)], 1);
}

}  // namespace
}  // namespace mpdgram::daemon
