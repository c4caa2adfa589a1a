// A DeliveryLedger's reports, read by an OutcomeTracker.

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/receive/receiver.h"
#include "core/send/outcome_tracker.h"

namespace mpdgram::connection {
namespace {

using testing::ElementsAre;

struct ReportExchange {
  void transmit_datagrams(std::uint64_t count) {
    for (; count > 0; --count) {
      tracker.record_transmission(now, std::uint64_t{tracker.get_next_sequence()});
    }
  }

  LogBatch collect_batch() {
    LogBatch batch{.batch_id = ++batch_count};
    ledger.collect_log_records({}, batch);
    return batch;
  }

  wire::DeliveryReport make_report() {
    wire::DeliveryReport report;
    now += 1s;
    ledger.fill_report(now, report);
    return report;
  }

  /// Exchanges reports and acknowledgements, without loss, until no report is left.
  void exchange_reports() {
    for (int round = 0; round < 1000 && ledger.has_unacknowledged_ranges(); ++round) {
      tracker.handle_report(make_report());
      ledger.handle_acknowledgement(tracker.get_first_unresolved());
    }
  }

  std::vector<OutcomeReport> take_outcomes() {
    std::vector<OutcomeReport> reports;
    while (!endpoint.events.empty()) {
      reports.push_back(std::get<OutcomeReport>(endpoint.events.pop_front().detail));
    }
    return reports;
  }

  TimePoint now{1h};
  path::EndpointContext endpoint;
  path::ConnectionContext context{{}, endpoint};
  send::OutcomeTracker tracker{context};
  receive::DeliveryLedger ledger;
  std::uint64_t batch_count = 0;
};

/// Random deliveries and commits, with reports that are lost, repeated and reordered.
struct RandomExchange : ReportExchange {
  void commit_oldest_batch(bool is_durable) {
    const LogBatch batch = open_batches.pop_front();
    ledger.handle_log_commit(batch.batch_id, is_durable);
    for (const RangeRecord& range : batch.ranges) {
      RC_ASSERT(range.first_sequence == is_durably_delivered.size());
      is_durably_forwarded.insert(is_durably_forwarded.end(), range.count,
                                  is_durable && range.kind == RangeKind::forwarded);
      is_durably_delivered.insert(is_durably_delivered.end(), range.count,
                                  is_durable && range.kind == RangeKind::delivered);
    }
  }

  void run_step(std::uint8_t action, std::uint8_t value) {
    if (action == 8) {
      transmit_datagrams(value % 5 + 1);
      ledger.append_unsettled(value % 5 + 1);
      ledger.settle_range(ledger.get_end() - 1, Disposition::forwarded);
    } else if (action < 3) {
      transmit_datagrams(value % 5 + 1);
      ledger.append_range(value % 5 + 1, action > 0);
    } else if (action == 3) {
      open_batches.push_back(collect_batch());
    } else if (action == 4 && !open_batches.empty()) {
      commit_oldest_batch(value % 4 != 0);
    } else if (action == 5) {
      reports.push_back(make_report());
    } else if (action == 6 && !reports.empty()) {
      tracker.handle_report(reports[value % reports.size()]);
      acknowledgements.push_back(tracker.get_first_unresolved());
    } else {
      ledger.handle_acknowledgement(acknowledgements[value % acknowledgements.size()]);
    }
  }

  RingQueue<LogBatch> open_batches;
  std::vector<bool> is_durably_delivered;
  std::vector<bool> is_durably_forwarded;
  std::vector<wire::DeliveryReport> reports;
  std::vector<SequenceNumber> acknowledgements{0};
};

RC_GTEST_PROP(DeliveryReportProperty, OutcomeIsDeliveredOrForwardedExactlyIfDurablyLogged,
              (std::uint32_t seed)) {
  RandomExchange exchange;
  std::mt19937 random{seed};
  for (int step = *rc::gen::inRange(0, 1000); step > 0; --step) {
    const std::uint8_t action = random() % (8 + seed % 2);
    exchange.run_step(action, random());
  }
  exchange.open_batches.push_back(exchange.collect_batch());
  while (!exchange.open_batches.empty()) {
    exchange.commit_oldest_batch(true);
  }
  exchange.exchange_reports();
  std::vector<bool> is_confirmed;
  std::vector<bool> is_forwarded;
  for (const OutcomeReport& report : exchange.take_outcomes()) {
    RC_ASSERT(report.first_send_id == is_confirmed.size());
    is_confirmed.insert(is_confirmed.end(), report.count, report.outcome == Outcome::delivered);
    is_forwarded.insert(is_forwarded.end(), report.count, report.is_forwarded);
  }
  RC_ASSERT(is_forwarded == exchange.is_durably_forwarded);
  RC_ASSERT(
      std::cmp_equal(exchange.context.counters.forwarded, std::ranges::count(is_forwarded, true)));
  RC_ASSERT(is_confirmed == exchange.is_durably_delivered);
}

class DeliveryReportTest : public testing::Test, public ReportExchange {};

TEST_F(DeliveryReportTest, BatchWithoutCommitResultIsNeverConfirmed) {
  ledger.append_range(3, true);
  collect_batch();
  ledger.append_range(2, true);
  ledger.handle_log_commit(collect_batch().batch_id, true);
  EXPECT_THAT(make_report().entries, ElementsAre(0, 3, 2));
}

TEST_F(DeliveryReportTest, RunsAroundSixteenBitLimitAreReportedExactly) {
  for (const std::uint64_t count : {65'534, 65'535, 65'536, 131'070}) {
    transmit_datagrams(2 * count);
    ledger.append_range(count, false);
    ledger.append_range(count, true);
    ledger.handle_log_commit(collect_batch().batch_id, true);
    exchange_reports();
    EXPECT_EQ(std::exchange(context.counters.acknowledged, 0), count);
    EXPECT_EQ(std::exchange(context.counters.unknown, 0), count);
  }
}

TEST_F(DeliveryReportTest, RunLongerThanOneReportIsReportedInParts) {
  constexpr std::uint64_t kCount = (wire::kMaxDeliveryRuns / 2 + 1) * 65'535;
  transmit_datagrams(kCount);
  ledger.append_range(kCount, true);
  ledger.handle_log_commit(collect_batch().batch_id, true);
  exchange_reports();
  EXPECT_EQ(context.counters.acknowledged, kCount);
}

TEST_F(DeliveryReportTest, PackedReportHasDocumentedEntries) {
  wire::DeliveryReport report{.is_packed = true};
  report.append_run(wire::RunKind::forwarded, 8191 + 2);
  report.append_run(wire::RunKind::delivered, 1);
  report.append_run(wire::RunKind::unconfirmed, 4 + 7);
  EXPECT_THAT(report.entries, ElementsAre(0x5fff, 0b10'10'10'10'10'01'11'11, 0x2007));
  std::vector<std::uint64_t> counts;
  report.visit_runs([&](wire::RunKind /*kind*/, std::uint64_t count) { counts.push_back(count); });
  EXPECT_THAT(counts, ElementsAre(8193, 1, 11));
}

TEST_F(DeliveryReportTest, RestOfFullReportFollowsItsAcknowledgementAtOnce) {
  transmit_datagrams(1000);
  for (std::uint64_t sequence = 0; sequence < 1000; ++sequence) {
    ledger.append_unsettled(1);
    ledger.settle_range(sequence,
                        sequence % 2 == 0 ? Disposition::delivered : Disposition::forwarded);
  }
  ledger.handle_log_commit(collect_batch().batch_id, true);
  tracker.handle_report(make_report());
  ledger.handle_acknowledgement(tracker.get_first_unresolved());
  wire::DeliveryReport rest;
  ledger.fill_report(now, rest);
  tracker.handle_report(rest);
  EXPECT_EQ(context.counters.acknowledged, 500);
  EXPECT_EQ(context.counters.forwarded, 500);
}

TEST_F(DeliveryReportTest, UnacknowledgedRunsAreBoundedAndOldestBecomeUnknown) {
  constexpr std::uint64_t kCount = 100'000;
  transmit_datagrams(kCount);
  for (SequenceNumber sequence = 0; sequence < kCount; ++sequence) {
    ledger.append_range(1, sequence % 2 == 1);
    ledger.handle_log_commit(collect_batch().batch_id, true);
  }
  EXPECT_GT(make_report().first_sequence, kCount * 9 / 10);
  exchange_reports();
  EXPECT_TRUE(tracker.is_fully_reported());
  for (const OutcomeReport& report : take_outcomes()) {
    ASSERT_EQ(report.outcome == Outcome::delivered,
              report.count == 1 && report.first_sequence % 2 == 1);
  }
}

TEST_F(DeliveryReportTest, ReportCannotConfirmUntransmittedDatagrams) {
  transmit_datagrams(5);
  tracker.handle_report({6, {10}});
  tracker.handle_report({0xFFFF'FFF0, {100}});
  EXPECT_EQ(tracker.get_first_unresolved(), 0U);
  tracker.handle_report({0, {100}});
  transmit_datagrams(5);
  EXPECT_EQ(context.counters.acknowledged, 5U);
  EXPECT_FALSE(tracker.is_fully_reported());
}

TEST_F(DeliveryReportTest, ReportAfterTimeoutGivesNoSecondOutcome) {
  transmit_datagrams(2);
  tracker.handle_timeout(tracker.get_next_timeout());
  tracker.handle_report({0, {2}});
  EXPECT_THAT(take_outcomes(), ElementsAre(OutcomeReport{0, 2, Outcome::unknown}));
  EXPECT_EQ(tracker.get_next_timeout(), kNever);
}

TEST_F(DeliveryReportTest, OutcomesAndLogRecordsMapSequenceNumbersToSendIds) {
  for (const SendId id : {12, 10, 11}) {
    tracker.record_transmission(now, id);
  }
  tracker.handle_report({0, {2, 1}});
  EXPECT_THAT(take_outcomes(), ElementsAre(OutcomeReport{12, 1, Outcome::delivered, 0},
                                           OutcomeReport{10, 1, Outcome::delivered, 1},
                                           OutcomeReport{11, 1, Outcome::unknown, 2}));
  tracker.record_refusal(13, RefusalReason::expired);
  tracker.record_refusal(14, RefusalReason::expired);
  LogBatch batch;
  tracker.collect_log_records(batch);
  EXPECT_THAT(batch.ranges,
              ElementsAre(RangeRecord{{}, RangeKind::sent, {}, 0, 12, 1},
                          RangeRecord{{}, RangeKind::sent, {}, 1, 10, 2},
                          RangeRecord{{}, RangeKind::acknowledged, {}, 0, 0, 2},
                          RangeRecord{{}, RangeKind::refused, RefusalReason::expired, 0, 13, 2}));
}

TEST_F(DeliveryReportTest, OutcomesAndHintsReturnTokens) {
  for (SendId id = 0; const SendToken token : {70, 71, 72, 5, 0, 0}) {
    tracker.record_transmission(now, id++, token);
  }
  tracker.report_loss(2, 2);
  EXPECT_EQ(endpoint.events.pop_front().detail, EventDetail(LossHint{2, 1, 2, 72}));
  EXPECT_EQ(endpoint.events.pop_front().detail, EventDetail(LossHint{3, 1, 3, 5}));
  tracker.handle_report({0, {1, 5}});
  tracker.record_refusal(6, RefusalReason::expired, 9);
  using testing::FieldsAre, testing::_;
  EXPECT_THAT(take_outcomes(), ElementsAre(FieldsAre(0U, 1U, Outcome::delivered, _, _, 70U, false),
                                           FieldsAre(1U, 2U, Outcome::unknown, _, _, 71U, false),
                                           FieldsAre(3U, 1U, Outcome::unknown, _, _, 5U, false),
                                           FieldsAre(4U, 2U, Outcome::unknown, _, _, 0U, false),
                                           FieldsAre(6U, 1U, Outcome::refused, _, _, 9U, false)));
}

TEST_F(DeliveryReportTest, ReceiverContinuesAcrossWrapOfTruncatedSequenceNumbers) {
  const path::Paths paths;
  receive::Receiver receiver{context, paths, ledger};
  const auto receive_datagram = [&](SequenceNumber sequence) {
    receiver.handle_datagram(now, {.datagram_sequence = sequence % (1ULL << 48U)},
                             {path::make_timestamp(now + 100ms), kDefaultLifetime}, {}, {});
    return receiver.receive(now);
  };
  for (const SequenceNumber wrap : {1ULL << 16U, 1ULL << 32U, 1ULL << 47U, 1ULL << 48U}) {
    // A jump beyond the buffer's capacity makes every number up to it a gap.
    receive_datagram(wrap - 3);
    for (SequenceNumber sequence = wrap - 2; sequence < wrap + 2; ++sequence) {
      EXPECT_EQ(receive_datagram(sequence).value().sequence, sequence);
    }
    ledger.handle_log_commit(collect_batch().batch_id, true);
    const auto truncated_wrap = static_cast<std::uint32_t>(wrap);
    receiver.handle_progress(now,
                             {truncated_wrap + 5, path::make_timestamp(now), truncated_wrap - 2});
    EXPECT_EQ(receiver.receive(now), std::nullopt);
    EXPECT_EQ(std::get<Gap>(endpoint.events.back().detail), (Gap{wrap + 2, 3}));
    EXPECT_EQ(make_report(), (wire::DeliveryReport{truncated_wrap - 2, {4}}));
  }
}

TEST_F(DeliveryReportTest, OverloadedReceiverDeliversBehindGapAlthoughItsTimerIsLate) {
  const path::Paths paths;
  receive::Receiver receiver{context, paths, ledger};
  receiver.set_overloaded(true);
  receiver.handle_datagram(now, {.slot = 1, .datagram_sequence = 1},
                           {path::make_timestamp(now + 100ms), kDefaultLifetime}, {}, {});
  ASSERT_FALSE(receiver.is_readable());
  now = receiver.get_next_timeout() + 30ms;
  receiver.handle_timeout(now);
  EXPECT_EQ(receiver.receive(now).value().sequence, 1);
}

TEST_F(DeliveryReportTest, TrackerContinuesAcrossWrapOfTruncatedSequenceNumbers) {
  constexpr SequenceNumber kWrap = 1ULL << 32U;
  send::OutcomeTracker wrapping_tracker{context, kWrap - 2};
  for (SendId id = 0; id < 6; ++id) {
    wrapping_tracker.record_transmission(now, id);
  }
  wrapping_tracker.handle_report({0xFFFF'FFFE, {3}});
  wrapping_tracker.handle_report({0xFFFF'FFFE, {3, 1}});
  wrapping_tracker.handle_report({2, {2}});
  EXPECT_THAT(take_outcomes(), ElementsAre(OutcomeReport{0, 3, Outcome::delivered, kWrap - 2},
                                           OutcomeReport{3, 1, Outcome::unknown, kWrap + 1},
                                           OutcomeReport{4, 2, Outcome::delivered, kWrap + 2}));
}

TEST_F(DeliveryReportTest, ReportsUnknownDatagramsWithoutAnyCommit) {
  transmit_datagrams(3);
  ledger.append_unsettled(3);
  ledger.settle_range(0, Disposition::unknown);
  EXPECT_TRUE(collect_batch().ranges.empty());
  exchange_reports();
  EXPECT_TRUE(tracker.is_fully_reported());
  EXPECT_THAT(take_outcomes(), ElementsAre(OutcomeReport{0, 3, Outcome::unknown}));
}

}  // namespace
}  // namespace mpdgram::connection
