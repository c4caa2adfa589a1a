#include <fstream>

#include "reconcile/reconciler_fixture.h"
#include "runtime/reconcile/pass_plan.h"

namespace mpdgram::reconcile {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum RangeKind;

TEST_F(ReconcilerTest, ResolvesEachUnknownOutcome) {
  write_segment(Role::robot, {make_range(sent, 0, 40), make_range(acknowledged, 0, 10)});
  write_segment(Role::gateway, {make_range(delivered, 0, 20), make_range(gap, 20, 30)});
  EXPECT_THAT(resolve_ranges(),
              ElementsAre("10-20 delivered", "20-30 not_delivered", "30-40 indeterminate"));
  EXPECT_EQ(counts, (ResolutionCounts{10, 0, 10, 10, 10}));
}

TEST_F(ReconcilerTest, ResolvesForwardedDatagramsAsNeitherDeliveredNorLost) {
  write_segment(Role::robot, {make_range(sent, 0, 30)});
  write_segment(Role::gateway, {make_range(delivered, 0, 10), make_range(forwarded, 10, 20),
                                make_range(gap, 20, 30), make_range(forwarded, 30, 35)});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-10 delivered", "10-20 forwarded",
                                            "20-30 not_delivered", "30-35 forwarded"));
}

TEST_F(ReconcilerTest, ReportsEveryOtherStatementAboutForwardedDatagramAsContradiction) {
  write_segment(Role::robot, {make_range(sent, 0, 4), make_range(acknowledged, 0, 1)});
  write_segment(Role::gateway, {make_range(forwarded, 0, 4), make_range(delivered, 1, 2),
                                make_range(gap, 2, 3), make_range(forwarded, 3, 4)});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-1 acknowledged_but_missing", "1-2 delivered_twice",
                                            "2-3 delivered_and_in_gap", "3-4 delivered_twice"));
}

TEST_F(ReconcilerTest, CountsNoUnknownOutcomeWithoutSenderLog) {
  write_segment(Role::gateway, {make_range(delivered, 0, 20)});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-20 received"));
}

TEST_F(ReconcilerTest, CountsNoUnknownOutcomeAfterLastGivenSegmentOfSender) {
  write_segment(Role::robot, {make_range(sent, 0, 5)});
  write_segment(Role::gateway, {make_range(delivered, 0, 20)});
  ++opened.epoch;
  write_segment(Role::gateway, {make_range(delivered, 0, 30)});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-5 delivered", "5-20 received", "0-30 received"));
  expect_open_ends({"30- indeterminate"});  // The sender's log does not have that connection.
}

TEST_F(ReconcilerTest, KeepsDirectionsApart) {
  write_segment(Role::gateway, {make_range(sent, 0, 5), make_range(gap, 0, 3)});
  write_segment(Role::robot, {make_range(sent, 0, 3), make_range(delivered, 0, 5)});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-3 not_delivered", "0-5 delivered"));
  EXPECT_EQ(findings.back().sender, Role::gateway);
}

TEST_F(ReconcilerTest, KeepsConnectionsWithEqualIdentifiersApart) {
  write_segment(Role::robot, {make_range(sent, 0, 5)});
  opened.gateway_key.bytes[0] = std::byte{9};
  write_segment(Role::robot, {make_range(sent, 0, 3)});
  write_segment(Role::gateway, {make_range(delivered, 0, 3)});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-5 indeterminate", "0-3 delivered"));
}

TEST_F(ReconcilerTest, TreatsCloseAsGapButNotRecordsLostBeforeIt) {
  write_segment(Role::robot, {make_range(sent, 0, 30)});
  write_segment(Role::gateway, {make_range(delivered, 0, 10)},
                {{kOpened.connection_id, ResetReason::timeout, 20}});
  EXPECT_THAT(resolve_ranges(),
              ElementsAre("0-10 delivered", "10-20 indeterminate", "20-30 not_delivered"));
}

TEST_F(ReconcilerTest, SplitsRangeWhereSendIdentifiersSkipOrWereNotLogged) {
  write_segment(Role::robot,
                {make_range(sent, 0, 5), make_range(refused, 5, 105), make_range(sent, 5, 8, 100)},
                {{kOpened.connection_id}});
  write_segment(Role::gateway, {make_range(delivered, 0, 10)});
  ASSERT_THAT(resolve_ranges(), ElementsAre("0-5 delivered", "5-8 delivered", "8-10 delivered"));
  EXPECT_EQ(findings[0].range.first_send_id, 0);
  EXPECT_EQ(findings[1].range.first_send_id, 105);
  EXPECT_EQ(findings[2].range.first_send_id, std::nullopt);
  EXPECT_EQ(log_index.input.refused_count, 100);
}

TEST_F(ReconcilerTest, FindsEachKindOfContradiction) {
  write_segment(Role::robot, {make_range(sent, 0, 4), make_range(acknowledged, 0, 2)});
  write_segment(Role::gateway,
                {make_range(gap, 1, 3), make_range(delivered, 2, 4), make_range(delivered, 3, 4)});
  EXPECT_THAT(resolve_ranges(),
              ElementsAre("0-1 acknowledged_but_missing", "1-2 acknowledged_but_in_gap",
                          "2-3 delivered_and_in_gap", "3-4 delivered_twice"));
  EXPECT_EQ(count_contradictions(counts), 4);
}

TEST_F(ReconcilerTest, LeavesAcknowledgementUnverifiedWithoutReceiverLog) {
  write_segment(Role::robot, {make_range(sent, 0, 10), make_range(acknowledged, 0, 5)});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-5 unverified", "5-10 indeterminate"));
}

TEST_F(ReconcilerTest, DoesNotMistakeEmptyFirstSegmentForRetention) {
  write_segment(Role::robot, {make_range(acknowledged, 0, 20)});
  const auto oldest_segment = write_segment(Role::gateway, {make_range(delivered, 0, 10)});
  write_segment(Role::gateway, {make_range(delivered, 10, 20)});
  resize_file(oldest_segment, 0);
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-10 acknowledged_but_missing"));
}

TEST_F(ReconcilerTest, LeavesAcknowledgementUnverifiedWhileReceiverLogMayGrow) {
  write_segment(Role::robot, {make_range(acknowledged, 0, 20)});
  {
    log::SegmentWriter writer{make_config(Role::gateway)};
    ASSERT_TRUE(
        writer.commit_batch({}, {.opened = {kOpened}, .ranges = {make_range(delivered, 0, 10)}}));
    EXPECT_THAT(resolve_ranges(), ElementsAre("10-20 unverified"));
    copy(directory.get_path() / "gateway/log", directory.get_path() / "copy");
  }
  remove_all(directory.get_path() / "gateway");
  EXPECT_THAT(resolve_ranges({.is_snapshot = true}), ElementsAre("10-20 unverified"));
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-20 unverified"));
  expect_open_ends({"0- indeterminate"});
}

TEST_F(ReconcilerTest, ToleratesTornTail) {
  write_segment(Role::robot, {make_range(sent, 0, 20)});
  const auto segment =
      write_segment(Role::gateway, {make_range(delivered, 0, 10), make_range(delivered, 10, 20)});
  resize_file(segment, file_size(segment) - log::kSegmentTrailerSize - 1);
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-10 delivered", "10-20 indeterminate"));
  EXPECT_EQ(log_index.input.torn_paths.size(), 1);
  EXPECT_THAT(log_index.input.corrupt_ranges, IsEmpty());
  expect_open_ends({"0- indeterminate"});
}

TEST_F(ReconcilerTest, ReadsOnlyTheLongestCopyOfASegment) {
  const auto segment =
      write_segment(Role::gateway, {make_range(delivered, 0, 10), make_range(delivered, 10, 20)});
  const auto shorter_copy = directory.get_path() / "copy.mlog";
  copy_file(segment, shorter_copy);
  resize_file(shorter_copy, file_size(segment) - log::kSegmentTrailerSize - 1);
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-20 received"));
}

TEST_F(ReconcilerTest, ReportsCorruptSegment) {
  const auto segment = write_segment(Role::gateway, {make_range(delivered, 0, 10)});
  std::fstream{segment}.seekp(log::kSegmentHeaderSize).put('x');
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-10 received"));
  EXPECT_THAT(format_summary(log_index.input, counts), HasSubstr("corrupt bytes at offset 41"));
}

TEST_F(ReconcilerTest, CountsDoNotDependOnMemoryLimit) {
  PerRole<LogBatch> batches;
  std::uint64_t lost_count = 0;
  for (std::uint8_t number = 1; number <= 4; ++number) {
    const auto record = log::make_opened_record(number);
    for (const Role sender : kRoles) {
      batches[sender].opened.push_back(record);
      log::SyntheticFlow flow{record.connection_id, 0.02 * number, number};
      flow.add_datagrams(1000, batches[sender], batches[get_peer_role(sender)]);
      lost_count += flow.get_lost_count();
    }
  }
  for (const Role role : kRoles) {
    ASSERT_TRUE(log::SegmentWriter{make_config(role)}.commit_batch({}, batches[role]));
  }
  for (const std::uint64_t max_interval_count : {20, 300, 100'000}) {
    resolve_ranges({.max_interval_count = max_interval_count});
    EXPECT_EQ(counts, (ResolutionCounts{0, 0, lost_count, 0, 8000 - lost_count}));
  }
}

TEST_F(ReconcilerTest, ReadsEachSegmentOfALongLogAtMostThreeTimes) {
  constexpr std::uint8_t kConnectionCount = 20;
  constexpr std::size_t kCommitCount = 30;
  std::vector<log::SyntheticFlow> flows;
  PerRole<LogBatch> batches;
  for (std::uint8_t number = 1; number <= kConnectionCount; ++number) {
    flows.emplace_back(
        batches.robot.opened.emplace_back(log::make_opened_record(number)).connection_id, 0.1,
        number);
  }
  batches.gateway = batches.robot;
  PerRole<log::SegmentWriter> writers{log::SegmentWriter{make_rotating_config(Role::robot)},
                                      log::SegmentWriter{make_rotating_config(Role::gateway)}};
  for (std::size_t index = 0; index < kCommitCount; ++index) {
    for (log::SyntheticFlow& flow : flows) {
      flow.add_datagrams(100, batches.robot, batches.gateway);
    }
    for (const Role role : kRoles) {
      ASSERT_TRUE(writers[role].commit_batch({}, std::exchange(batches[role], {})));
    }
  }
  const ReconcileOptions options{.max_interval_count = 1500};
  resolve_ranges(options);
  std::uint64_t lost_count = 0;
  for (const log::SyntheticFlow& flow : flows) {
    lost_count += flow.get_lost_count();
  }
  EXPECT_EQ(counts, (ResolutionCounts{0, 0, lost_count, 0,
                                      kCommitCount * kConnectionCount * 100 - lost_count}));

  std::vector<int> read_counts(2 * kCommitCount);
  const auto plans = plan_passes(log_index, options.max_interval_count);
  for (const PassPlan& plan : plans) {
    for (const std::size_t segment_index : plan.segment_indexes) {
      ++read_counts.at(segment_index);
    }
  }
  EXPECT_GE(plans.size(), 10);
  EXPECT_THAT(read_counts, testing::Each(testing::Le(3)));
}

TEST_F(ReconcilerTest, RejectsInputWithoutSegments) {
  EXPECT_THAT(index_logs({&directory.get_path(), 1}).error().message, HasSubstr("no log segments"));
}

}  // namespace
}  // namespace mpdgram::reconcile
