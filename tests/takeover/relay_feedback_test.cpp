#include "takeover/relay_fixture.h"

namespace mpdgram::takeover {
namespace {

TEST_F(RelayTest, ForwardsWhatArrivesOfEachFrameAsOneBatch) {
  acquire_lease_for_alice();
  clear_records();
  receive_slices({0, 1, 2, 3, 4, 6, 8, 10});
  handle_event({kRobot, 1, Gap{9, 1}});
  run_workers();
  EXPECT_THAT(operator_side.batch_sizes, ElementsAre(3, 2, 2));
  handle_event({kRobot, 1, Gap{11, 1}});
  run_workers();
  EXPECT_THAT(operator_side.batch_sizes, ElementsAre(3, 2, 2, 1));
}

TEST_F(RelayTest, NextRequestEndsBatchOfCommandsWhoseEndWasNeverSent) {
  acquire_lease_for_alice();
  const EncodedMessage bytes = encode_control_message(Command{kLeaseId});
  Delivery delivery = make_delivery(kAlice, kControlChannel, bytes);
  delivery.ends_batch = false;
  handle_delivery(delivery);
  receive_message(kAlice, make_acquisition());
  EXPECT_EQ(robot_side.sent.at(0).decode_message<Command>().lease_id, kLeaseId);
}

TEST_F(RelayTest, DropsBatchOnFullLinkAndTellsRobot) {
  acquire_lease_for_alice();
  clear_records();
  operator_side.is_refusing = true;
  receive_slices({3, 4, 5});
  ASSERT_EQ(robot_side.sent.size(), 1);
  EXPECT_THAT(robot_side.sent[0].decode_message<RelayedLoss>(), testing::FieldsAre(1, 3, 3));
}

TEST_F(RelayTest, DropsRestOfInterruptedBatchWithItsFirstPart) {
  acquire_lease_for_alice();
  operator_side.is_refusing = true;
  clear_records();
  receive_slices({3});
  handle_event({kRobot, 1, Gap{4, 1}});
  run_workers();
  operator_side.is_refusing = false;
  receive_slices({5, 6, 7, 8});
  EXPECT_THAT(operator_side.batch_sizes, ElementsAre(3));
}

TEST_F(RelayTest, OtherDatagramDoesNotSplitBatch) {
  acquire_lease_for_alice();
  receive_slices({3});
  receive_message(kRobot, kAliceHoldsLease);
  receive_slices({4, 5});
  EXPECT_THAT(operator_side.batch_sizes, ElementsAre(1, 3));  // The status and the frame.
}

TEST_F(RelayTest, DoesNotCollectBatchForDistantOperator) {
  LeaseRequest request = make_acquisition();
  request.operator_rtt = 130ms;
  receive_message(kAlice, request);
  receive_message(kRobot, kAliceHoldsLease);
  clear_records();
  receive_slices({0, 1, 2});
  EXPECT_THAT(operator_side.batch_sizes, ElementsAre(1, 1, 1));
}

TEST_F(RelayTest, PadsConnectionWhoseNumbersTheRobotHasExceeded) {
  receive_message(kRobot, LeaseStatus{.sequence_excess = 3});
  EXPECT_EQ(robot_side.list_messages<Padding>().size(), 3);
}

TEST_F(RelayTest, PassesLossHintOfOperatorLegToRobotWithoutSettling) {
  acquire_lease_for_alice();
  clear_records();
  receive_slices({3, 4, 5});
  handle_event({kAlice, 1, LossHint{0, 1, 0, operator_side.sent.at(0).options.token + 1}});
  run_workers();
  EXPECT_THAT(robot_side.sent.at(0).decode_message<RelayedLoss>(), testing::FieldsAre(1, 4, 1));
  EXPECT_THAT(receiver.dispositions, IsEmpty());
}

TEST_F(RelayTest, PassesLossHintThatFollowsOutcome) {
  acquire_lease_for_alice();
  receive_uplink(kRobot, "frame");
  const SendToken token = operator_side.sent.at(0).options.token;
  handle_event({kAlice, 1, OutcomeReport{.count = 1, .first_token = token}});
  handle_event({kAlice, 1, LossHint{0, 1, 0, token}});
  run_workers();
  EXPECT_EQ(robot_side.sent.at(0).decode_message<RelayedLoss>().first_sequence, 42);
  EXPECT_THAT(receiver.dispositions, ElementsAre(Disposition::relayed));
}

TEST_F(RelayTest, LogsPositionOnOperatorLegAlsoAfterReceiptTimeout) {
  acquire_lease_for_alice();
  receive_slices({3, 4, 5});
  const SendToken token = operator_side.sent.back().options.token;
  robot_relay.handle_tick(kStart + 3s);
  handle_event(
      {kAlice, 9, OutcomeReport{.count = 2, .first_sequence = 71, .first_token = token + 1}});
  run_workers();
  using testing::FieldsAre;
  EXPECT_THAT(robot_side.relayed_ranges,
              ElementsAre(FieldsAre(FieldsAre(0, 1, 4), FieldsAre(0, 9, 71), true, 2)));
}

TEST_F(RelayTest, LogsWhetherOwnApplicationMayHaveRelayedDatagram) {
  acquire_lease_for_alice();
  const auto relay_datagram = [&](const auto& use_copy) {
    Delivery delivery = make_uplink_delivery();
    handle_delivery(delivery);
    run_workers();
    use_copy(delivery.receipt);
    handle_event(
        {kAlice, 1,
         OutcomeReport{.count = 1, .first_token = operator_side.sent.back().options.token}});
    run_workers();
    return std::exchange(robot_side.relayed_ranges, {});
  };
  EXPECT_TRUE(relay_datagram([](api::Receipt& copy) { copy = {}; }).at(0).is_only_copy);
  EXPECT_FALSE(relay_datagram([](api::Receipt& /*copy*/) {}).at(0).is_only_copy);
  EXPECT_FALSE(relay_datagram([](api::Receipt& copy) { std::exchange(copy, {}).mark_unknown(); })
                   .at(0)
                   .is_only_copy);
  EXPECT_THAT(relay_datagram([](api::Receipt& copy) { copy.confirm(); }), IsEmpty());
}

TEST_F(RelayTest, PassesForwardedOutcomeOfSecondLegToFirstLeg) {
  acquire_lease_for_alice();
  receive_uplink(kRobot, "frame");
  const SendToken token = operator_side.sent.at(0).options.token;
  handle_event({kAlice, 1, OutcomeReport{.count = 1, .first_token = token, .is_forwarded = true}});
  run_workers();
  EXPECT_THAT(receiver.dispositions, ElementsAre(Disposition::forwarded));
  EXPECT_THAT(robot_side.relayed_ranges, IsEmpty());
}

TEST_F(RelayTest, SecondLegChangesLocallyForwardedDatagramOnlyByDelivering) {
  acquire_lease_for_alice();
  for (const auto& [outcome, expected_disposition] :
       {std::pair{Outcome::delivered, Disposition::delivered},
        {Outcome::unknown, Disposition::forwarded},
        {Outcome::refused, Disposition::forwarded}}) {
    Delivery delivery = make_uplink_delivery();
    handle_delivery(delivery);
    run_workers();
    receiver.dispositions.clear();
    std::exchange(delivery.receipt, {}).mark_forwarded();
    const SendToken token = operator_side.sent.back().options.token;
    handle_event({kAlice, 1, OutcomeReport{.count = 1, .outcome = outcome, .first_token = token}});
    run_workers();
    EXPECT_THAT(receiver.dispositions, ElementsAre(expected_disposition));
  }
}

TEST_F(RelayTest, SettlesCommandWithOutcomeOfSecondLeg) {
  acquire_lease_for_alice();
  for (const auto& [outcome, expected_disposition] :
       {std::pair{Outcome::delivered, Disposition::delivered},
        {Outcome::unknown, Disposition::relayed},
        {Outcome::refused, Disposition::dropped}}) {
    receive_message(kAlice, Command{kLeaseId});
    EXPECT_THAT(receiver.dispositions, IsEmpty());
    handle_event(
        {kRobot, 1,
         OutcomeReport{
             .count = 1, .outcome = outcome, .first_token = robot_side.sent.at(0).options.token}});
    run_workers();
    EXPECT_THAT(receiver.dispositions, ElementsAre(expected_disposition));
  }
}

TEST_F(RelayTest, CommandWithoutOutcomeOfSecondLegBecomesUnknown) {
  acquire_lease_for_alice();
  receive_message(kAlice, Command{kLeaseId});
  operator_relay.handle_tick(kStart + 3s);
  EXPECT_THAT(receiver.dispositions, ElementsAre(Disposition::unknown));
}

TEST_F(RelayTest, ReportsRefusalsOfBothLegsToOperator) {
  acquire_lease_for_alice();
  robot_side.is_refusing = operator_side.is_refusing = true;
  receive_message(kAlice, Command{kLeaseId});
  receive_uplink(kRobot, "frame");
  receive_message(kAlice, make_acquisition());
  operator_side.is_refusing = false;
  receive_message(kAlice, make_acquisition());
  ASSERT_EQ(operator_side.sent.size(), 2);
  EXPECT_THAT(operator_side.sent[0].decode_message<DropReport>(),
              testing::FieldsAre(Direction::commands, MissCause::robot_link_full, 1, testing::_));
  EXPECT_THAT(operator_side.sent[1].decode_message<DropReport>(),
              testing::FieldsAre(Direction::uplink, MissCause::operator_link_full, 1, testing::_));
}

TEST_F(RelayTest, CountsOverflowOfMailbox) {
  acquire_lease_for_alice();
  for (std::size_t index = 0; index <= FakeBus::kCapacity; ++index) {
    handle_delivery(make_uplink_delivery());
  }
  EXPECT_EQ(host.drop_counts[HostDropReason::relay_overflow], 1);
}

}  // namespace
}  // namespace mpdgram::takeover
