// Maintenance removes delivery records, and so does a disk that loses synced writes. Only the
// second is a contradiction.

#include <fstream>

#include "known_issues/expected_failure.h"
#include "reconcile/reconciler_fixture.h"
#include "runtime/log/segment_recovery.h"

namespace mpdgram::reconcile {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CoverageTest : public ReconcilerTest {
 public:
  /// Adds the next connection, with 30 acknowledged datagrams, to the robot's log.
  void start_connection() {
    ++opened.epoch;
    write_segment(Role::robot, {make_range(RangeKind::acknowledged, 0, 30)});
  }

  /// Logs a connection in three segments of the gateway, and returns all of the gateway's.
  std::vector<std::filesystem::path> write_rotated_run() {
    start_connection();
    log::SegmentWriter writer{make_rotating_config(Role::gateway)};
    LogBatch batch{.opened = {opened}};
    for (const SequenceNumber first : {0, 10, 20}) {
      batch.ranges = {make_range(RangeKind::delivered, first, first + 10)};
      EXPECT_TRUE(writer.commit_batch({}, std::exchange(batch, {})));
    }
    return log::find_segments(gateway_log).value();
  }

  /// Logs a connection in one segment of the gateway, and returns that.
  std::filesystem::path write_complete_run() {
    start_connection();
    return write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 30)},
                         {{opened.connection_id, ResetReason::closed, 30}});
  }

  /// Like write_complete_run, but the segment ends after 10 deliveries, without a trailer.
  std::filesystem::path write_truncated_run() {
    start_connection();
    return remove_trailer(write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 10)}));
  }

  static std::filesystem::path remove_trailer(std::filesystem::path segment) {
    resize_file(segment, file_size(segment) - log::kSegmentTrailerSize);
    resize_file(segment, log::AppendFile::kBlockSize);
    return segment;
  }

  void replace_with_copy(const std::filesystem::path& segment) const {
    copy_file(segment, directory.get_path() / "copy");
    rename(directory.get_path() / "copy", segment);
  }

  [[nodiscard]] log::LogConfig make_second_worker_config() const {
    log::LogConfig config = make_config(Role::gateway);
    config.worker_index = 1;
    return config;
  }

  static void commit_later_batch(log::SegmentWriter& writer) {
    EXPECT_TRUE(writer.commit_batch(WallTime{std::chrono::seconds{1}},
                                    {.opened = {log::make_opened_record(2)}}));
  }

  std::filesystem::path gateway_log =
      make_config(Role::gateway).state_directory / log::kLogDirectoryName;
};

TEST_F(CoverageTest, LeavesExactlyTheDeliveriesOfAMissingSegmentUnverified) {
  const auto segments = write_rotated_run();
  for (std::size_t index = 0; index < segments.size(); ++index) {
    rename(segments[index], directory.get_path() / "hidden");
    EXPECT_THAT(resolve_ranges(),
                ElementsAre(fmt::format("{}-{} unverified", 10 * index, 10 * index + 10)));
    rename(directory.get_path() / "hidden", segments[index]);
  }
  EXPECT_THAT(resolve_ranges(), IsEmpty());
}

TEST_F(CoverageTest, FindsTheDeliveriesOfAnEmptiedSegmentMissing) {
  const auto segments = write_rotated_run();
  for (std::size_t index = 0; index < segments.size(); ++index) {
    copy_file(segments[index], directory.get_path() / "hidden");
    resize_file(segments[index], 0);
    EXPECT_THAT(resolve_ranges(), ElementsAre(fmt::format("{}-{} acknowledged_but_missing",
                                                          10 * index, 10 * index + 10)));
    rename(directory.get_path() / "hidden", segments[index]);
  }
  expect_open_ends({"0- indeterminate"});
}

TEST_F(CoverageTest, LeavesConnectionOfReplacedDiskUnverifiedAlsoAfterLaterCrash) {
  write_complete_run();
  remove_all(gateway_log.parent_path());
  remove_trailer(write_complete_run());
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  expect_open_ends({"30- indeterminate", "30- not_delivered"});
}

TEST_F(CoverageTest, LeavesConnectionOfMissingSegmentAfterCrashUnverified) {
  remove_trailer(write_complete_run());
  remove(write_complete_run());
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  expect_open_ends({"30- not_delivered", "30- not_delivered", "30- indeterminate"});
}

TEST_F(CoverageTest, LeavesEndOfRestoredBackupUnverified) {
  replace_with_copy(write_truncated_run());
  start_connection();
  log::recover_segments(gateway_log);
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified", "0-30 unverified"));
  expect_open_ends({"30- indeterminate", "30- indeterminate"});
}

TEST_F(CoverageTest, LeavesRunAfterBackupOfRecoveredLogUnverified) {
  const auto segment = write_complete_run();
  remove_trailer(segment);
  log::recover_segments(gateway_log);
  start_connection();  // The restore removes its segment.
  replace_with_copy(segment);
  log::recover_segments(gateway_log);
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  expect_open_ends({"30- not_delivered", "30- indeterminate"});
}

TEST_F(CoverageTest, LeavesBackupThatWasRestoredIntoRunningLogUnverified) {
  write_truncated_run();  // No start has added a trailer, although a later segment exists.
  const auto successor = write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified"));
  write_complete_run();
  remove(successor);
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified", "0-30 unverified"));
  expect_open_ends({"30- indeterminate", "30- indeterminate", "30- indeterminate"});
}

TEST_F(CoverageTest, LaterSegmentOfAnotherWorkerRevealsRestoredBackup) {
  write_truncated_run();
  {
    log::SegmentWriter writer{make_second_worker_config()};
    commit_later_batch(writer);
    EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified"));
  }
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified"));
}

TEST_F(CoverageTest, FileIdentityDistinguishesRestoredBackupFromCrashOfAllWorkers) {
  const auto segment = write_truncated_run();
  {
    log::SegmentWriter writer{make_second_worker_config()};
    commit_later_batch(writer);
  }
  remove_trailer(log::find_segments(gateway_log)->back());
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 acknowledged_but_missing"));
  replace_with_copy(segment);
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified"));
  expect_open_ends({"0- indeterminate", "0- indeterminate", "0- indeterminate"});
}

TEST_F(CoverageTest, LeavesConnectionOfAnOperatorsMissingLinkUnverified) {
  log::LogConfig link = make_config(Role::robot);
  link.state_directory /= "gateway-0";
  const auto write_link_run = [&] {
    ++opened.epoch;
    EXPECT_TRUE(log::SegmentWriter{link}.commit_batch({}, {.opened = {opened}}));
    return log::find_segments(link.state_directory)->back();
  };
  log::recover_segments(remove_trailer(write_link_run()).parent_path());
  const PublicKey first_gateway = std::exchange(opened.gateway_key, opened.robot_key);
  ++opened.epoch;
  write_segment(Role::gateway, {make_range(RangeKind::acknowledged, 0, 30)});
  opened.gateway_key = first_gateway;
  write_link_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
}

TEST_F(CoverageTest, LeavesConnectionUnverifiedIfOperatorHasReorderedItsGateways) {
  log::LogConfig link = make_config(Role::robot);
  link.state_directory /= "gateway-0";
  const auto write_crashed_run = [&](ConnectionOpenedRecord record) {
    record.epoch = ++opened.epoch;
    EXPECT_TRUE(log::SegmentWriter{link}.commit_batch({}, {.opened = {record}}));
    const auto segment = remove_trailer(log::find_segments(link.state_directory)->back());
    log::recover_segments(segment.parent_path());
  };
  write_crashed_run(kOpened);
  write_crashed_run({kOpened.connection_id, {}, kOpened.robot_key, PublicKey{}});
  // In that run, the link to this gateway had another directory, which is not among the inputs.
  write_segment(Role::gateway, {make_range(RangeKind::acknowledged, 0, 30)});
  write_crashed_run(kOpened);
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));

  // The end of the directly preceding run can have had this connection.
  ++opened.epoch;
  write_segment(Role::gateway, {make_range(RangeKind::acknowledged, 0, 20)},
                {{kOpened.connection_id, ResetReason::timeout}});
  write_crashed_run(kOpened);
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified", "0-20 acknowledged_but_missing"));
  expect_open_ends({"30- indeterminate"});
}

TEST_F(CoverageTest, LeavesConnectionUnverifiedIfOperatorHasRunWithFewerGateways) {
  const auto write_crashed_run = [&](const char* link_name) {
    log::LogConfig link = make_config(Role::robot);
    link.state_directory /= link_name;
    ++opened.epoch;
    EXPECT_TRUE(log::SegmentWriter{link}.commit_batch({}, {.opened = {opened}}));
    auto segment = remove_trailer(log::find_segments(link.state_directory)->back());
    log::recover_segments(segment.parent_path());
    return segment;
  };
  write_crashed_run("gateway-1");
  remove(write_crashed_run("gateway-0"));
  write_segment(Role::gateway, {make_range(RangeKind::acknowledged, 0, 30)},
                {{kOpened.connection_id, ResetReason::timeout}});
  write_crashed_run("gateway-1");
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  write_crashed_run("gateway-0");
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
}

TEST_F(CoverageTest, CopyOfLogDoesNotHideSeriesEndsOfStateDirectory) {
  remove_trailer(write_complete_run());
  log::recover_segments(gateway_log);
  start_connection();
  ASSERT_TRUE(
      log::SegmentWriter{make_second_worker_config()}.commit_batch({}, {.opened = {opened}}));
  remove(log::find_segments(gateway_log)->back());
  write_complete_run();
  copy(gateway_log, directory.get_path() / "archive");
  log_index = index_logs(std::array{directory.get_path() / "archive", gateway_log,
                                    make_config(Role::robot).state_directory})
                  .value();
  EXPECT_THAT(resolve_indexed_ranges(), ElementsAre("0-30 unverified"));
  expect_open_ends({"30- not_delivered", "30- indeterminate"});
}

TEST_F(CoverageTest, LeavesConnectionUnverifiedIfAllSegmentsOfItsWorkerAreArchived) {
  remove_trailer(write_complete_run());
  log::recover_segments(gateway_log);
  start_connection();
  ASSERT_TRUE(
      log::SegmentWriter{make_second_worker_config()}.commit_batch({}, {.opened = {opened}}));
  remove(log::find_segments(gateway_log)->back());
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  expect_open_ends({"30- not_delivered", "30- indeterminate"});
}

TEST_F(CoverageTest, LeavesConnectionUnverifiedIfCopyOfLogLacksAllSegmentsOfItsWorker) {
  remove_trailer(write_complete_run());
  log::recover_segments(gateway_log);
  start_connection();
  ASSERT_TRUE(
      log::SegmentWriter{make_second_worker_config()}.commit_batch({}, {.opened = {opened}}));
  remove(log::find_segments(gateway_log)->back());
  ASSERT_TRUE(remove(gateway_log.parent_path() / "next-segment-001"));
  write_complete_run();
  const auto ranges = resolve_ranges();
  ASSERT_EQ(ranges.size(), 1);
  expect_open_ends({"30- not_delivered", "30- indeterminate", "0- indeterminate"});
  expect_known_issue("A partial copy of a gateway's log can give a false contradiction",
                     ranges[0] == "0-30 unverified", ranges[0]);
}

TEST_F(CoverageTest, ArchiveAmongTheInputsMakesNoHoleInTheSendersLog) {
  const auto segment = write_complete_run();
  remove_trailer(write_complete_run());
  rename(segment, directory.get_path() / segment.filename());
  ++opened.epoch;  // The gateway crashes before it logs this connection.
  write_segment(Role::robot, {make_range(RangeKind::delivered, 0, 5)});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-5 delivered"));
  expect_open_ends({"30- not_delivered", "30- not_delivered"});
}

TEST_F(CoverageTest, SnapshotWithCorruptFrameShowsNoContradiction) {
  start_connection();
  const auto segment = write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 10),
                                                     make_range(RangeKind::delivered, 10, 20),
                                                     make_range(RangeKind::delivered, 20, 30)});
  std::fstream{segment}.seekp(-40, std::ios::end).put('x');
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-10 acknowledged_but_missing"));
  EXPECT_THAT(resolve_ranges({.is_snapshot = true}), ElementsAre("0-10 unverified"));
  EXPECT_TRUE(log_index.input.has_damage());
}

/// A backup reads the parameter's number of padding bytes before two commits, and the rest after.
class SlowBackupTest : public CoverageTest, public testing::WithParamInterface<std::size_t> {};

// Each frame header starts with two zeros, so four do not prove that the content ends.
INSTANTIATE_TEST_SUITE_P(ZeroCounts, SlowBackupTest, testing::Values(4, log::kFrameHeaderSize));

TEST_P(SlowBackupTest, ShowsNoContradictionAfterRestore) {
  start_connection();
  const auto backup = directory.get_path() / "backup";
  {
    log::SegmentWriter writer{make_config(Role::gateway)};
    ASSERT_TRUE(writer.commit_batch({}, {.opened = {opened}}));
    ASSERT_TRUE(writer.commit_batch({}, {.ranges = {make_range(RangeKind::delivered, 0, 5)}}));
    const auto file = log::inspect_segment(log::find_segments(gateway_log)->back()).value();
    ASSERT_TRUE(writer.commit_batch({}, {.ranges = {make_range(RangeKind::delivered, 5, 20)}}));
    ASSERT_TRUE(writer.commit_batch({}, {.ranges = {make_range(RangeKind::delivered, 20, 30)}}));
    copy(gateway_log, backup);
    std::fstream{log::find_segments(backup)->back()}.seekp(static_cast<std::streamoff>(file.size))
        << std::string(GetParam(), '\0');
  }
  remove_all(gateway_log);
  rename(backup, gateway_log);
  log::recover_segments(gateway_log);
  const bool is_end_proven = GetParam() >= log::kFrameHeaderSize;
  EXPECT_THAT(resolve_ranges(), ElementsAre(is_end_proven ? "5-30 unverified" : "5-20 unverified"));
  EXPECT_EQ(log_index.input.has_damage(), !is_end_proven);
}

TEST_F(CoverageTest, PrefersOriginalSegmentToRestoredCopyInLargerFile) {
  start_connection();
  const auto backup = directory.get_path() / "backup";
  {
    log::SegmentWriter writer{make_config(Role::gateway)};
    ASSERT_TRUE(writer.commit_batch({}, {.opened = {opened}}));
    copy(gateway_log, backup);
    ASSERT_TRUE(writer.commit_batch({}, {.ranges = {make_range(RangeKind::delivered, 0, 30)}}));
  }
  log::recover_segments(backup);
  EXPECT_THAT(resolve_ranges(), IsEmpty());
}

TEST_F(CoverageTest, FindsCommitsLostInPowerLossAlsoAfterTheLogWasCopied) {
  const auto segment = write_truncated_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 acknowledged_but_missing"));
  log::recover_segments(gateway_log);
  write_complete_run();
  replace_with_copy(segment);
  log::recover_segments(gateway_log);
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 acknowledged_but_missing"));
  EXPECT_THAT(resolve_ranges({.is_snapshot = true}), ElementsAre("10-30 unverified"));
  expect_open_ends({"0- indeterminate", "30- indeterminate", "0- indeterminate",
                    "30- indeterminate", "0- indeterminate"});
}

TEST_F(CoverageTest, FindsWholeConnectionLostInPowerLoss) {
  remove_trailer(write_complete_run());
  start_connection();
  log::recover_segments(gateway_log);
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 acknowledged_but_missing"));
  expect_open_ends({"30- not_delivered", "30- indeterminate", "0- indeterminate"});
}

TEST_F(CoverageTest, LeavesConnectionBeforeRestoreUnverifiedAlsoAfterEarlierCrash) {
  remove_trailer(write_complete_run());
  log::recover_segments(gateway_log);
  const auto other = log::make_opened_record(2);
  ASSERT_TRUE(log::SegmentWriter{make_config(Role::gateway)}.commit_batch(
      {}, {.opened = {other}, .closed = {{other.connection_id}}}));
  start_connection();  // The restore removes its segment.
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  expect_open_ends({"30- not_delivered", "30- indeterminate"});
}

TEST_F(CoverageTest, LeavesConnectionOfAnotherWorkersArchivedSegmentUnverified) {
  remove_trailer(write_complete_run());
  start_connection();
  log::LogConfig config = make_config(Role::gateway);
  config.worker_index = 1;
  ASSERT_TRUE(log::SegmentWriter{config}.commit_batch({}, {.opened = {opened}}));
  remove(log::find_segments(gateway_log)->back());
  ASSERT_TRUE(
      log::SegmentWriter{config}.commit_batch({}, {.opened = {log::make_opened_record(2)}}));
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  expect_open_ends({"30- not_delivered", "30- indeterminate"});
}

TEST_F(CoverageTest, LeavesConnectionThatTheReceiverClosedUnverified) {
  remove_trailer(write_complete_run());
  ++opened.epoch;
  write_segment(Role::robot, {make_range(RangeKind::acknowledged, 0, 30)},
                {{opened.connection_id, ResetReason::closed_by_peer}});
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  expect_open_ends({"30- not_delivered"});
}

TEST_F(CoverageTest, ListsDeliveriesOfDeletedSenderSegmentAsReceived) {
  write_complete_run();
  write_complete_run();
  remove(log::find_segments(make_config(Role::robot).state_directory)->front());
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 received"));
}

TEST_F(CoverageTest, LeavesSegmentThatIsDeletedDuringTheRunUnverified) {
  const auto segments = write_rotated_run();
  log_index = index_logs({&directory.get_path(), 1}).value();
  remove(segments.front());
  EXPECT_THAT(resolve_indexed_ranges(), ElementsAre("0-10 unverified"));
  EXPECT_FALSE(log_index.input.has_damage());
}

TEST_F(CoverageTest, FindsWholeConnectionsOfEmptiedFirstAndLastSegments) {
  resize_file(write_complete_run(), 0);
  write_complete_run();
  resize_file(write_complete_run(), 0);
  EXPECT_THAT(resolve_ranges(),
              ElementsAre("0-30 acknowledged_but_missing", "0-30 acknowledged_but_missing"));
  expect_open_ends(
      {"30- indeterminate", "0- indeterminate", "30- not_delivered", "0- indeterminate"});
}

}  // namespace
}  // namespace mpdgram::reconcile
