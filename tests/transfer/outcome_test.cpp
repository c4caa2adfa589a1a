// Outcomes and gaps between two Transfers.

#include <gmock/gmock.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

/// The parameter tells whether the robot sends.
class OutcomeTest : public testing::TestWithParam<bool>, public TransferPair {
 protected:
  OutcomeTest() { advance_time(200ms); }

  Host& sender = GetParam() ? robot : gateway;
  Host& receiver = get_peer(sender);
};

INSTANTIATE_TEST_SUITE_P(Directions, OutcomeTest, testing::Bool());

TEST_P(OutcomeTest, SingleDatagramIsConfirmedOnIdleConnection) {
  send_batch(sender);
  advance_time(1500ms);
  EXPECT_EQ(sender.count_outcomes(Outcome::delivered), 1U);
  EXPECT_FALSE(sender.transfer->has_pending_outcomes());
  EXPECT_FALSE(receiver.transfer->has_pending_outcomes());
}

TEST_P(OutcomeTest, SlowCommitDelaysOutcomesButNotDeliveries) {
  receiver.commit_delay = 1500ms;
  EXPECT_EQ(measure_delivery_ratio(sender, 1s), 1);
  EXPECT_EQ(sender.count_outcomes(Outcome::delivered), 0U);
  expect_complete_accounting(sender);
  EXPECT_EQ(sender.count_outcomes(Outcome::delivered), 200U);
}

TEST_P(OutcomeTest, StalledCommitMakesOutcomesUnknown) {
  receiver.commit_delay = 1min;
  EXPECT_EQ(measure_delivery_ratio(sender, 1s), 1);
  advance_time(3min);
  expect_complete_accounting(sender);
  EXPECT_EQ(sender.count_outcomes(Outcome::unknown), 200U);
}

TEST_P(OutcomeTest, FailedCommitsMakeOnlyTheirOwnOutcomesUnknown) {
  for (const bool is_disk_working : {true, false, true}) {
    receiver.is_disk_working = is_disk_working;
    EXPECT_EQ(measure_delivery_ratio(sender, 500ms), 1);
  }
  expect_complete_accounting(sender);
  for (const OutcomeReport& report : sender.get_events<OutcomeReport>()) {
    EXPECT_EQ(report.outcome,
              report.first_send_id / 100 == 1 ? Outcome::unknown : Outcome::delivered);
  }
  EXPECT_EQ(sender.count_outcomes(Outcome::unknown), 100U);
}

TEST_P(OutcomeTest, DatagramThatApplicationNeverReadsIsNotConfirmed) {
  receiver.is_reading = false;
  send_batch(sender);
  advance_time(10s);
  EXPECT_EQ(sender.count_outcomes(Outcome::unknown), 1U);
}

TEST_P(OutcomeTest, TailLossBecomesGapWithoutFurtherDatagrams) {
  filter = [](const Host& /*host*/, const path::OutgoingPacket& packet) {
    return packet.datagram_sequence < 7U && packet.padded_size == 0;
  };
  offer_load(sender, 50ms);
  advance_time(1s);
  EXPECT_THAT(receiver.get_events<Gap>(), testing::ElementsAre(Gap{7, 3}));
  expect_complete_accounting(sender);
  EXPECT_EQ(sender.count_outcomes(Outcome::delivered), 7U);
}

TEST_P(OutcomeTest, TailLossBecomesGapAfterOutcomesHaveTimedOut) {
  sender.links[0].loss_ratio = sender.links[1].loss_ratio = 1;
  send_batch(sender, {.batch_size = 3});
  advance_time(send::OutcomeTracker::kReportTimeout + 1s);
  sender.links[1].loss_ratio = 0;
  expect_complete_accounting(sender);
  EXPECT_THAT(receiver.get_events<Gap>(), testing::ElementsAre(Gap{0, 3}));
}

// The path recovers through the sender's answer to a probe, because its own probes are lost.
TEST_P(OutcomeTest, FirstDatagramAfterOutageDoesNotWaitForExpiredOnes) {
  constexpr Load kLoad{.payload_size = 100, .lifetime = kMaxLifetime};
  const auto offer_both_loads = [&](Duration duration) {
    for (const TrueTime end_time = now + duration; now < end_time; advance_time(kLoad.interval)) {
      send_batch(sender, kLoad);
      send_batch(receiver);
    }
  };
  offer_both_loads(1s);
  set_loss_ratio(0, 1);
  set_loss_ratio(1, 1);
  offer_both_loads(3s);
  set_loss_ratio(0, 0);
  set_loss_ratio(1, 0);
  filter = [this](const Host& host, path::OutgoingPacket& packet) {
    packet.options.delivery_report = {};  // These are rare, and their answers have progress.
    return &host != &sender || !packet.options.feedback || !packet.options.feedback->is_probe;
  };
  sender.accepted_ids.clear();
  const std::size_t previous_count = receiver.deliveries.size();
  offer_both_loads(1500ms);
  advance_time(100ms);
  ASSERT_GT(sender.accepted_ids.size(), 10U);
  EXPECT_EQ(receiver.deliveries.size() - previous_count, sender.accepted_ids.size());
}

TEST_P(OutcomeTest, EveryDeliveryIsConfirmedDespiteHeavyLoss) {
  set_loss_ratio(0, 0.3);
  set_loss_ratio(1, 0.3);
  offer_load(sender, 10s);
  expect_complete_accounting(sender);
  EXPECT_GT(receiver.deliveries.size(), 500U);
  EXPECT_EQ(sender.count_outcomes(Outcome::delivered), receiver.deliveries.size());
}

TEST_P(OutcomeTest, DatagramThatArrivesAfterItsGapIsDroppedAndCounted) {
  close_path(1);
  sender.links[0].delay = 60ms;
  send_batch(sender);
  sender.links[0].delay = 15ms;
  send_batch(sender);
  expect_complete_accounting(sender);
  EXPECT_THAT(receiver.get_events<Gap>(), testing::ElementsAre(Gap{0, 1}));
  EXPECT_EQ(
      get_statistics(receiver).datagrams.dropped[static_cast<std::size_t>(DropReason::after_gap)],
      1U);
}

TEST_P(OutcomeTest, StoppedReceiverReportsBufferedAndLaterDatagramsAsGaps) {
  receiver.is_reading = false;
  offer_load(sender, 50ms);
  receiver.transfer->stop_receiving();
  receiver.is_reading = true;
  offer_load(sender, 50ms);
  expect_complete_accounting(sender);
  EXPECT_EQ(get_statistics(receiver).datagrams.missed, 20U);
}

TEST_P(OutcomeTest, FinishRefusesQueuedDatagramsAndMakesTransmittedOnesUnknown) {
  send_batch(sender, {.batch_size = 2});
  sender.is_suspended = true;
  send_batch(sender, {.batch_size = 3});
  sender.transfer->finish(read_clock(sender));
  const DatagramCounters counters = get_statistics(sender).datagrams;
  EXPECT_EQ(counters.unknown, 2U);
  EXPECT_EQ(counters.refused[static_cast<std::size_t>(RefusalReason::not_connected)], 3U);
  EXPECT_FALSE(sender.transfer->has_pending_outcomes());
}

}  // namespace
}  // namespace mpdgram::connection
