// Each test feeds the checker a history with one fault, or a correct history that resembles one.

#include "checker/history_fixture.h"

namespace mpdgram::checker {
namespace {

using Counts = std::map<std::string, int>;

/// The parameter is whether the gateway sends.
class ViolationTest : public HistoryFixture, public testing::WithParamInterface<bool> {
 public:
  ViolationTest() {
    if (GetParam()) {
      std::swap(sender, receiver);
    }
  }

  void expect_violations(const Counts& expected_counts) {
    const Json report = finish_run();
    Counts counts;
    for (const auto& [name, count] : report.at("violations").items()) {
      if (count != 0) {
        counts[name] = count;
      }
    }
    EXPECT_EQ(counts, expected_counts) << report.at("violation_examples").dump(2);
    EXPECT_EQ(report.at("violation_examples").size(), expected_counts.size());
    EXPECT_EQ(count_violations(report) == 0, expected_counts.empty());
  }
};

INSTANTIATE_TEST_SUITE_P(Direction, ViolationTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Down" : "Up"; });

TEST_P(ViolationTest, AcceptsDeliveryLossAndRefusal) {
  complete_delivery(offer_batch(1s), 1020ms);
  complete_loss(offer_batch(2s));
  complete_delivery(offer_batch(3s), 3150ms);
  offer_batch(4s, 5, true);
  report_outcome(offer_batch(5s), Outcome::refused);
  expect_violations({});
}

TEST_P(ViolationTest, CountsWouldBlockWithoutWritable) {
  emits_writable = false;
  offer_batch(1s, 1, true);
  add_record(sender, 6s, history::WritableRecord{});
  offer_batch(7s, 1, true);
  expect_violations({{"missing_writable", 2}});
}

TEST_P(ViolationTest, CountsResetBeforeWritable) {
  emits_writable = false;
  offer_batch(1s, 1, true);
  add_record(sender, 2s, history::ResetRecord{connection});
  add_record(receiver, 2s, history::ResetRecord{connection});
  add_record(sender, 3s, history::WritableRecord{});
  expect_violations({{"missing_writable", 1}});
}

TEST_P(ViolationTest, CountsDuplicateUnderNewSequenceNumber) {
  complete_delivery(offer_batch(1s), 1020ms);
  add_record(receiver, 1030ms, history::DeliveryRecord{connection, 1, 0s, true, {sender, 0, 0}});
  expect_violations({{"duplicate", 1}});
}

TEST_P(ViolationTest, CountsCorruptPayload) {
  report_outcome(offer_batch(1s), Outcome::unknown);
  add_record(receiver, 1020ms, history::DeliveryRecord{connection, 0, 0s, false});
  expect_violations({{"corrupt", 1}});
}

TEST_P(ViolationTest, CountsDatagramsThatThePeerDidNotOfferAsUnauthenticated) {
  report_outcome(offer_batch(1s), Outcome::unknown);
  const std::vector<history::DatagramId> unknown_ids{
      {sender, 0, 1}, {sender, 1, 0}, {receiver, 0, 0}, {{sender.role, 0, 1}, 0, 0}};
  for (SequenceNumber sequence = 0; sequence < unknown_ids.size(); ++sequence) {
    add_record(receiver, 1020ms,
               history::DeliveryRecord{connection, sequence, 0s, true, unknown_ids[sequence]});
  }
  expect_violations({{"unauthenticated", 4}});
}

TEST_P(ViolationTest, CountsDecreasingSequenceNumberAsOutOfOrder) {
  offer_batch(1s, 2);
  complete_delivery(1, 1020ms);
  complete_delivery(0, 1030ms);
  expect_violations({{"out_of_order", 1}});
}

TEST_P(ViolationTest, CountsOlderEpochAsOutOfOrder) {
  const history::ConnectionKey newer_connection{2, 0};
  connection = newer_connection;
  open_connection(1s);
  complete_delivery(offer_batch(1s), 1020ms);
  connection = kConnection;
  const std::uint32_t index = offer_batch(1s);
  add_record(receiver, 1030ms,
             history::DeliveryRecord{connection, 0, 0s, true, {sender, 0, index}});
  add_record(sender, 2s, history::OutcomeRecord{connection, {index, 1, Outcome::unknown, 0}});
  expect_violations({{"out_of_order", 1}});
}

TEST_P(ViolationTest, CountsFlowReorderedBeforeNumberingAsOutOfOrder) {
  offer_batch(1s, 2);
  for (const std::uint32_t index : {1, 0}) {
    add_record(receiver, 1020ms,
               history::DeliveryRecord{connection, 1 - index, 0s, true, {sender, 0, index}});
    add_record(sender, 2s,
               history::OutcomeRecord{connection, {index, 1, Outcome::unknown, 1 - index}});
  }
  expect_violations({{"out_of_order", 1}});
}

TEST_P(ViolationTest, CountsReorderedFlowsOnlyIfTheyShareChannel) {
  offer_batch(1s);
  flow = 1;
  offer_batch(1s);
  for (const std::uint32_t index : {1, 0}) {
    add_record(receiver, 1020ms,
               history::DeliveryRecord{connection, 1 - index, 0s, true, {sender, 0, index}});
    add_record(sender, 2s,
               history::OutcomeRecord{connection, {index, 1, Outcome::unknown, 1 - index}});
  }
  expect_violations({});
  scenario.traffic[1].channel = 0;
  expect_violations({{"out_of_order", 1}});
}

TEST_P(ViolationTest, ChecksAgeByLifetimeOfFlow) {
  scenario.traffic[0].lifetime = 1s;
  complete_delivery(offer_batch(1s), 2s);
  complete_delivery(offer_batch(2s), 3s + 1ns);
  expect_violations({{"late", 1}});
}

TEST_P(ViolationTest, CountsLateDeliveryDuringWarmup) {
  scenario.warmup = 2s;
  complete_delivery(offer_batch(1s), 1150ms + 1ns);
  expect_violations({{"late", 1}});
}

TEST_P(ViolationTest, AllowsForClockErrorBetweenHosts) {
  options.clock_error = 1ms;
  complete_delivery(offer_batch(1s), 1151ms);
  complete_delivery(offer_batch(2s), 2152ms);
  expect_violations({{"late", 1}});
}

TEST_P(ViolationTest, CountsSkippedSequenceNumberWithoutGap) {
  report_outcome(offer_batch(1s), Outcome::unknown);
  complete_delivery(offer_batch(2s), 2020ms);
  expect_violations({{"unreported_gap", 1}});
}

TEST_P(ViolationTest, CountsTailLossWithoutGap) {
  report_outcome(offer_batch(1s), Outcome::unknown);
  add_record(receiver, 14s, history::DelayedPacketRecord{receiver.role, 0, 2s});
  expect_violations({{"unreported_gap", 1}});
}

TEST_P(ViolationTest, AcceptsTailLossBeforeReset) {
  report_outcome(offer_batch(1s), Outcome::unknown);
  add_record(sender, 4s, history::ResetRecord{connection});
  add_record(receiver, 4s, history::ResetRecord{connection});
  expect_violations({});
}

TEST_P(ViolationTest, CountsGapThatWasLoggedButNotReportedBeforeReset) {
  report_outcome(offer_batch(1s), Outcome::unknown);
  log_datagram(0, RangeKind::gap);
  add_record(sender, 4s, history::ResetRecord{connection});
  add_record(receiver, 4s, history::ResetRecord{connection});
  expect_violations({{"unreported_gap", 1}});
}

TEST_P(ViolationTest, CountsGapThatIsReportedLate) {
  for (const Duration delay : {2150ms, 2151ms}) {
    const std::uint32_t index = offer_batch(1s);
    report_outcome(index, Outcome::unknown);
    report_gap(index, 1s + delay);
  }
  expect_violations({{"unreported_gap", 1}});
  scenario.paths[0].link.down.numbers[scenario::LinkKey::loss_percent] = {90, 90};
  expect_violations({});
}

TEST_P(ViolationTest, DelayedPacketExcusesLateGapOnlyAfterResetOfSender) {
  const std::uint32_t index = offer_batch(1s);
  report_outcome(index, Outcome::unknown);
  add_record(receiver, 5s, history::DelayedPacketRecord{receiver.role, 0, 4s});
  report_gap(index, 5s);
  expect_violations({{"unreported_gap", 1}});
  add_record(sender, 4s, history::ResetRecord{connection});
  add_record(receiver, 8s, history::ResetRecord{connection});
  expect_violations({});
}

TEST_P(ViolationTest, AcceptsTailLossWhileResetIsStillPending) {
  report_outcome(offer_batch(9s), Outcome::unknown);
  add_record(sender, 13s, history::ResetRecord{connection});
  expect_violations({});
}

TEST_P(ViolationTest, AcceptsOneGapForEachOutcomeThatIsNotYetDue) {
  scenario.deadline = 2s;
  const std::uint32_t index = offer_batch(9900ms);
  transmit_datagram(index);
  add_record(receiver, 12s, history::GapRecord{connection, {0, 3}});
  expect_violations({{"unreported_gap", 2}});
}

TEST_P(ViolationTest, AcceptsTailThatIsStillInTheNetwork) {
  report_outcome(offer_batch(9s), Outcome::unknown);
  add_record(receiver, 14s, history::DelayedPacketRecord{receiver.role, 0, 6s});
  expect_violations({});
}

TEST_P(ViolationTest, OutageExemptsTailOnlyIfDelayedPacketPostponedTheTimeout) {
  scenario.paths[0].link.up.state = emulation::LinkState::blackhole;
  report_outcome(offer_batch(9s), Outcome::unknown);
  expect_violations({{"unreported_gap", 1}});
  add_record(receiver, 11s, history::DelayedPacketRecord{receiver.role, 0, 2s});
  expect_violations({});
}

TEST_P(ViolationTest, ReceiverPausedDuringDrainOwesNoTail) {
  report_outcome(offer_batch(9s), Outcome::unknown);
  add_transition(receiver, 9s, history::Transition::paused);
  add_transition(receiver, 12s, history::Transition::resumed);
  expect_violations({});
}

TEST_P(ViolationTest, PauseThatStartsDuringDrainDoesNotExemptTail) {
  report_outcome(offer_batch(9s), Outcome::unknown);
  add_transition(receiver, 11s, history::Transition::paused);
  add_transition(receiver, 12s, history::Transition::resumed);
  expect_violations({{"unreported_gap", 1}});
}

TEST_P(ViolationTest, CountsEachKindOfFalseGap) {
  complete_loss(offer_batch(1s));
  complete_delivery(offer_batch(2s), 2020ms);
  report_gap(0);  // Repeated.
  report_gap(1);  // Received.
  report_gap(2);  // Never sent.
  expect_violations({{"unreported_gap", 3}});
}

TEST_P(ViolationTest, CountsAcknowledgementWithoutDurableLogRecord) {
  receive_datagram(offer_batch(1s), 1020ms);
  report_outcome(0, Outcome::delivered);
  expect_violations({{"outcome_contradiction", 1}});
}

TEST_P(ViolationTest, CountsAcknowledgementAndLogRecordWithoutDelivery) {
  report_gap(offer_batch(1s));
  log_datagram(0, RangeKind::delivered);
  report_outcome(0, Outcome::delivered);
  expect_violations({{"outcome_contradiction", 2}});
}

TEST_P(ViolationTest, CountsDeliveryOfRefusedDatagram) {
  receive_datagram(offer_batch(1s, 1, true), 1020ms);
  expect_violations({{"outcome_contradiction", 1}});
}

TEST_P(ViolationTest, CountsDeliveryLoggedAsGap) {
  receive_datagram(offer_batch(1s), 1020ms);
  log_datagram(0, RangeKind::gap);
  report_outcome(0, Outcome::unknown);
  expect_violations({{"outcome_contradiction", 1}});
}

TEST_P(ViolationTest, CountsRepeatedAndUnmatchedOutcomes) {
  complete_loss(offer_batch(1s));
  report_outcome(0, Outcome::unknown);
  report_outcome(7, Outcome::refused);
  expect_violations({{"outcome_contradiction", 2}});
}

TEST_P(ViolationTest, CountsMissingOutcome) {
  offer_batch(1s, 3);
  expect_violations({{"missing_outcome", 3}});
}

TEST_P(ViolationTest, KilledSenderOwesNoOutcome) {
  offer_batch(1s, 3);
  add_transition(sender, 1010ms, history::Transition::killed);
  add_record(receiver, 4s, history::ResetRecord{connection});
  expect_violations({});
}

TEST_P(ViolationTest, CountsMissingResetAfterKill) {
  add_transition(receiver, 10s, history::Transition::killed);
  expect_violations({{"silent_reset", 1}});
}

TEST_P(ViolationTest, CountsResetLongAfterThePeersReset) {
  add_record(receiver, 1s, history::ResetRecord{connection});
  add_record(sender, 7s, history::ResetRecord{connection});
  expect_violations({{"silent_reset", 1}});
}

TEST_P(ViolationTest, ExcludesPauseFromResetDelay) {
  add_record(receiver, 1s, history::ResetRecord{connection});
  add_transition(sender, 2s, history::Transition::paused);
  add_transition(sender, 6s, history::Transition::resumed);
  add_record(sender, 7s, history::ResetRecord{connection});
  expect_violations({});
}

TEST_P(ViolationTest, ExcludesStallFromResetDelay) {
  add_record(receiver, 1s, history::ResetRecord{connection});
  add_record({}, 5s, history::LifecycleRecord{sender, history::Transition::stalled, 2s},
             history::kNoRobot);
  add_record(sender, 7s, history::ResetRecord{connection});
  expect_violations({});
}

TEST_P(ViolationTest, CountsResetThatWaitsForSeveralStalls) {
  add_record(receiver, 1s, history::ResetRecord{connection});
  for (const Duration time : {5s, 7s}) {
    add_record({}, time, history::LifecycleRecord{sender, history::Transition::stalled, 2s},
               history::kNoRobot);
  }
  add_record(sender, 9s, history::ResetRecord{connection});
  expect_violations({{"silent_reset", 1}});
}

TEST_P(ViolationTest, StartsResetDelayAtLastPacketOfKilledPeer) {
  add_transition(sender, 1s, history::Transition::killed);
  add_record(receiver, 3s, history::DelayedPacketRecord{receiver.role, 0, 2s});
  add_record(receiver, 7s, history::ResetRecord{connection});
  expect_violations({});
}

TEST_P(ViolationTest, PacketInOppositeDirectionDoesNotExemptLateReset) {
  add_transition(sender, 1s, history::Transition::killed);
  add_record(receiver, 3s, history::DelayedPacketRecord{sender.role, 0, 2s});
  add_record(receiver, 7s, history::ResetRecord{connection});
  expect_violations({{"silent_reset", 1}});
}

TEST_P(ViolationTest, PacketOfRestartedPeerDoesNotExemptLateReset) {
  add_transition(sender, 1s, history::Transition::killed);
  add_record(receiver, 3s, history::DelayedPacketRecord{receiver.role, 0, 1s});
  add_record(receiver, 7s, history::ResetRecord{connection});
  expect_violations({{"silent_reset", 1}});
}

TEST_P(ViolationTest, CountsRepeatedSequenceNumberAsResent) {
  complete_delivery(offer_batch(1s), 1020ms);
  transmit_datagram(0);
  expect_violations({{"resent", 1}});
}

TEST_P(ViolationTest, CountsMoreTransmissionsThanAcceptedDatagramsAsResent) {
  complete_delivery(offer_batch(1s), 1020ms);
  transmit_datagram(offer_batch(2s, 1, true));
  expect_violations({{"resent", 1}});
}

}  // namespace
}  // namespace mpdgram::checker
