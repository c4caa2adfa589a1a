// Maintenance removes delivery records, and so does a disk that loses synced writes. Only the
// second is a contradiction.

#include <fstream>

#include "reconcile/reconciler_fixture.h"
#include "runtime/log/segment_recovery.h"

namespace mpdgram::reconcile {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CoverageTest : public ReconcilerTest {
 public:
  void TearDown() override {}  // OpenEndTest and SubsetTest check the rows with a count of 0.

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

  /// Logs the first `count` deliveries of a connection in a run of the gateway, which then crashes
  /// or stops. Returns the segment.
  std::filesystem::path write_run(bool is_crashed, SequenceNumber count = 30,
                                  std::size_t worker_index = 0) {
    start_connection();
    SimulatedRun run = start_run(Role::gateway, worker_index + 1);
    LogBatch batch{.opened = {opened}, .ranges = {make_range(RangeKind::delivered, 0, count)}};
    if (count == 30) {
      batch.closed = {{opened.connection_id, ResetReason::closed, count}};
    }
    EXPECT_TRUE(run.commit_batch(batch, {}, worker_index));
    auto segment = run.list_open_segments().back();
    is_crashed ? run.crash() : run.stop();
    return segment;
  }
  std::filesystem::path write_complete_run() { return write_run(false); }
  std::filesystem::path write_crashed_run() { return write_run(true); }
  std::filesystem::path write_truncated_run() { return write_run(true, 10); }

  /// Runs `write_logs`, and then restores the gateway's state directory from before that.
  void restore_backup_after(const std::function<void()>& write_logs) const {
    const auto backup = directory.get_path() / "backup";
    copy(gateway_log.parent_path(), backup, std::filesystem::copy_options::recursive);
    write_logs();
    remove_all(gateway_log.parent_path());
    rename(backup, gateway_log.parent_path());
  }

  void replace_with_copy(const std::filesystem::path& segment) const {
    copy_file(segment, directory.get_path() / "copy");
    rename(directory.get_path() / "copy", segment);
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

TEST_F(CoverageTest, ReportsEmptiedSegmentAsCorrupt) {
  const auto segments = write_rotated_run();
  for (std::size_t index = 0; index < segments.size(); ++index) {
    copy_file(segments[index], directory.get_path() / "hidden");
    resize_file(segments[index], 0);
    EXPECT_THAT(resolve_ranges(),
                ElementsAre(fmt::format("{}-{} unverified", 10 * index, 10 * index + 10)));
    EXPECT_THAT(log_index.input.corrupt_ranges,
                ElementsAre(testing::Field(&CorruptRange::path, segments[index])));
    rename(directory.get_path() / "hidden", segments[index]);
  }
}

TEST_F(CoverageTest, LeavesConnectionOfReplacedDiskUnverifiedAlsoAfterLaterCrash) {
  write_complete_run();
  remove_all(gateway_log.parent_path());
  write_crashed_run();
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
}

TEST_F(CoverageTest, LeavesConnectionOfMissingSegmentAfterCrashUnverified) {
  write_crashed_run();
  remove(write_complete_run());
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
}

TEST_F(CoverageTest, LeavesEndOfRestoredBackupUnverified) {
  replace_with_copy(write_truncated_run());
  start_connection();
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified", "0-30 unverified"));
}

TEST_F(CoverageTest, LeavesRunAfterBackupOfCrashedRunUnverified) {
  write_crashed_run();
  log::recover_segments(gateway_log);
  restore_backup_after([this] { write_crashed_run(); });
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
}

TEST_F(CoverageTest, LeavesConnectionBeforeRestoreUnverifiedAlsoAfterEarlierCrash) {
  write_crashed_run();
  start_run(Role::gateway).stop();
  restore_backup_after([this] { write_complete_run(); });
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
}

TEST_F(CoverageTest, LeavesBackupThatWasWrittenIntoEarlierSegmentUnverified) {
  const auto segment = write_run(false, 10);
  write_crashed_run();
  remove_trailer(segment);
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified"));
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified"));
}

TEST_F(CoverageTest, LeavesConnectionUnverifiedIfItsWorkerHasNoSegmentAmongTheInputs) {
  write_crashed_run();
  const auto segment = write_run(true, 30, 1);
  write_complete_run();
  remove(segment);
  remove(gateway_log.parent_path() / "next-segment-001");
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
}

TEST_F(CoverageTest, LeavesConnectionUnverifiedIfItsLinkIsNotAmongTheInputs) {
  const auto state_directory = make_config(Role::robot).state_directory;
  for (const char* link_name : {"gateway-1", "gateway-0", "gateway-1"}) {
    ++opened.epoch;
    write_segment(Role::gateway, {make_range(RangeKind::acknowledged, 0, 30)});
    log::LogConfig link = make_config(Role::robot);
    link.state_directory /= link_name;
    SimulatedRun run{link, {opened.robot_key}, 1, /*is_operator=*/true};
    ASSERT_TRUE(run.commit_batch(
        {.opened = {opened}, .ranges = {make_range(RangeKind::delivered, 0, 30)}}));
    run.crash();
  }
  remove_all(state_directory / "gateway-0");
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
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

TEST_F(CoverageTest, FindsCommitsLostInPowerLossAfterRestartAlsoInCopy) {
  const auto segment = write_truncated_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 unverified"));
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 acknowledged_but_missing"));
  replace_with_copy(segment);
  write_complete_run();
  EXPECT_THAT(resolve_ranges(), ElementsAre("10-30 acknowledged_but_missing"));
  EXPECT_THAT(resolve_ranges({.is_snapshot = true}), ElementsAre("10-30 unverified"));
}

TEST_F(CoverageTest, ConnectionBetweenCrashAndRestartMayBeInAnotherStateDirectory) {
  write_crashed_run();
  start_connection();
  write_run(false, 30, 1);
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
}

TEST_F(CoverageTest, DamageToLastFrameOfFinishedSegmentIsCorruption) {
  start_connection();
  const auto segment = write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 30)},
                                     {{opened.connection_id, ResetReason::closed, 30}});
  const auto backup = directory.get_path() / "backup.mlog";
  copy_file(segment, backup);
  // The last two frames become zeros, which resemble padding.
  std::vector<std::size_t> offsets{log::kSegmentHeaderSize};
  const auto bytes = log::read_segment_bytes(*log::inspect_segment(segment)).value();
  while (const auto frame = log::parse_frame(std::span{bytes}.subspan(offsets.back()))) {
    offsets.push_back(offsets.back() + log::kFrameHeaderSize + frame->size());
  }
  const std::size_t offset = offsets.at(offsets.size() - 3);
  std::fstream{segment}.seekp(static_cast<std::streamoff>(offset))
      << std::string(offsets.back() - offset, '\0');
  EXPECT_THAT(resolve_ranges(), IsEmpty());
  EXPECT_TRUE(log_index.input.has_damage());
  remove(backup);
  replace_with_copy(segment);
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 unverified"));
  EXPECT_TRUE(log_index.input.has_damage());
}

TEST_F(CoverageTest, ListsDeliveriesOfDeletedSenderSegmentAsReceived) {
  write_complete_run();
  write_complete_run();
  remove(log::find_segments(make_config(Role::robot).state_directory)->front());
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-30 received"));
}

TEST_F(CoverageTest, LeavesSegmentThatIsCopiedAgainDuringTheRunUnverified) {
  const auto segments = write_rotated_run();
  log_index = index_logs({&directory.get_path(), 1}).value();
  for (std::size_t size = log::inspect_segment(segments.front())->size; size-- > 0;) {
    resize_file(segments.front(), size);
    ASSERT_THAT(resolve_indexed_ranges(), ElementsAre("0-10 unverified")) << size;
  }
}

TEST_F(CoverageTest, LeavesSegmentThatIsDeletedDuringTheRunUnverified) {
  const auto segments = write_rotated_run();
  log_index = index_logs({&directory.get_path(), 1}).value();
  remove(segments.front());
  EXPECT_THAT(resolve_indexed_ranges(), ElementsAre("0-10 unverified"));
  EXPECT_FALSE(log_index.input.has_damage());
}

}  // namespace
}  // namespace mpdgram::reconcile
