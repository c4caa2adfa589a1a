#include "runtime/timeline/timeline.h"

#include <fstream>
#include <sstream>

#include "log/file_size_limit.h"
#include "reconcile/reconciler_fixture.h"
#include "runtime/log/log_writer.h"
#include "runtime/log/segment_recovery.h"
#include "runtime/timeline/timeline_output.h"

namespace mpdgram::reconcile {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using timeline::Entry;

constexpr WallTime kIncidentTime{std::chrono::days{20'000}};

class TimelineTest : public ReconcilerTest {
 protected:
  static LogBatch make_refusal(ConnectionId connection_id = {}) {
    return {.ranges = {{.connection_id = connection_id, .kind = RangeKind::refused, .count = 1}}};
  }

  /// Adds a segment with `batch` to the log of `role`.
  void write_run(Role role, WallTime time, const LogBatch& batch) const {
    ASSERT_TRUE(start_run(role).commit_batch(batch, time));
  }

  /// Returns the entries of all robots whose kind is `crash`.
  [[nodiscard]] std::vector<timeline::Entry> list_crashes(timeline::Query query = {}) const {
    query.has_all_robots = true;
    auto entries = read_entries(directory.get_path(), query);
    std::erase_if(entries, [](const timeline::Entry& entry) { return entry.kind != "crash"; });
    return entries;
  }

  /// Returns each entry as "ROBOT KIND".
  [[nodiscard]] std::vector<std::string> list_entries(const timeline::Query& query) const {
    std::vector<std::string> texts;
    const auto result = read_entries(directory.get_path(), query);
    texts.reserve(result.size());
    for (const timeline::Entry& entry : result) {
      texts.push_back(fmt::format("{} {}", entry.robot, entry.kind));
    }
    return texts;
  }
};

TEST_F(TimelineTest, ListsEachCrashThatPrecedesRunsWithFullDisk) {
  start_run(Role::gateway).crash();
  // This limit allows `last-run`, but no segment.
  std::optional<log::FileSizeLimit> limit{std::in_place, 200};
  start_run(Role::gateway).crash();
  start_run(Role::gateway).stop();
  limit.reset();
  for (int run = 0; run < 2; ++run) {
    write_run(Role::gateway, kIncidentTime, {.opened = {opened}});
    EXPECT_THAT(list_crashes(), testing::SizeIs(2));
  }
}

TEST_F(TimelineTest, ListsCrashOfRunThatStartedOnFailingDisk) {
  write_run(Role::gateway, kIncidentTime, {.opened = {opened}});
  const auto path = make_config(Role::gateway).state_directory / "last-run";
  const auto hidden_path = directory.get_path() / "hidden";
  rename(path, hidden_path);
  create_directory(path);  // No file can replace it.
  SimulatedRun run = start_run(Role::gateway);
  remove(path);
  rename(hidden_path, path);
  ASSERT_TRUE(run.commit_batch({.opened = {opened}}, kIncidentTime));
  run.crash();
  start_run(Role::gateway).stop();
  EXPECT_THAT(list_crashes(), testing::SizeIs(1));
}

TEST_F(TimelineTest, NamesMovedGatewayByItsAddressAtThatTime) {
  for (const char* address : {"old:7000", "new:7000"}) {
    ++opened.epoch;
    ConnectionOpenedRecord robot_record = opened;
    robot_record.peer_name = address;
    write_run(Role::robot, kIncidentTime, {.opened = {robot_record}});
    SimulatedRun run = start_run(Role::gateway);
    ASSERT_TRUE(run.commit_batch({.opened = {opened}}, kIncidentTime));
    run.crash();
  }
  start_run(Role::gateway).stop();
  EXPECT_THAT(list_crashes(),
              ElementsAre(Field(&Entry::gateway, "old:7000"), Field(&Entry::gateway, "new:7000")));
}

TEST_F(TimelineTest, TimeRangeHasResetThatFailingDiskDelayed) {
  SimulatedRun run = start_run(Role::robot);
  ASSERT_TRUE(run.commit_batch({.opened = {opened}, .ranges = {make_range(RangeKind::sent, 0, 1)}},
                               kIncidentTime - 1min));
  std::optional<log::FileSizeLimit> limit{std::in_place, 0};
  const auto result = run.commit_batch({.ranges = {make_range(RangeKind::sent, 1, 2)},
                                        .closed = {{opened.connection_id, ResetReason::timeout}}},
                                       kIncidentTime);
  limit.reset();
  ASSERT_FALSE(result);
  ASSERT_TRUE(run.commit_batch({}, kIncidentTime + 3h));
  run.stop();
  EXPECT_THAT(read_entries(directory.get_path(), {.since = kIncidentTime, .until = kIncidentTime}),
              ElementsAre(Field(&Entry::kind, "reset")));
}

TEST_F(TimelineTest, SortsInTemporaryFilesAsInMemory) {
  // Enough entries for two levels of merges, with equal times, clock steps and counted runs.
  std::mt19937 random{7};
  for (const Role role : kRoles) {
    log::SegmentWriter writer{make_config(role)};
    ASSERT_TRUE(writer.commit_batch(kIncidentTime, {.opened = {log::make_opened_record(1, "r1")}}));
    for (int commit_index = 0; commit_index < 10; ++commit_index) {
      LogBatch batch{.ranges = {make_range(RangeKind::gap, commit_index, commit_index + 1)}};
      for (int index = 0; index < 40; ++index) {
        batch.events.push_back(
            {.connection_id = index % 4 == 0 ? ConnectionId{} : opened.connection_id,
             .kind = index % 2 == 0 ? EventKind::path : EventKind::loss,
             .subject = fmt::format("path-{}", random() % 3),
             .detail = fmt::to_string(index),
             .time = kIncidentTime - 500ms * (random() % 20)});
      }
      ASSERT_TRUE(writer.commit_batch(kIncidentTime + 1s * (random() % 5), batch));
    }
  }
  const auto format_timeline = [&](std::size_t max_buffered_count) {
    auto result =
        timeline::read_timeline({&directory.get_path(), 1},
                                {.has_all_robots = true, .max_buffered_count = max_buffered_count})
            .value();
    std::ostringstream stream;
    EXPECT_TRUE(timeline::write_json(stream, result));
    return stream.str();
  };
  const auto entries =
      read_entries(directory.get_path(), {.has_all_robots = true, .max_buffered_count = 3});
  EXPECT_GT(entries.size(), 600U);
  EXPECT_TRUE(std::ranges::is_sorted(entries, {}, &Entry::time));
  EXPECT_EQ(format_timeline(3), format_timeline(SIZE_MAX));
}

TEST_F(TimelineTest, FailsInsteadOfOmittingEntriesThatFitNoTemporaryFile) {
  for (int index = 0; index < 3; ++index) {
    write_run(Role::robot, kIncidentTime + 1s * index, make_refusal());
  }
  Result<void> result;
  {
    const log::FileSizeLimit limit{0};
    result = timeline::read_timeline({&directory.get_path(), 1},
                                     {.has_all_robots = true, .max_buffered_count = 1})
                 .value()
                 .entries.visit_entries([](const Entry& /*entry*/) {});
  }
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("TMPDIR"));
}

/// A gateway's segment that starts with the robot "other", and has many later commits.
class LateRobotTest : public TimelineTest {
 protected:
  /// Returns the segment's path.
  std::filesystem::path write_gateway_segment(const LogBatch& late_batch) const {
    log::SegmentWriter writer{make_config(Role::gateway)};
    const auto other = log::make_opened_record(2, "other");
    EXPECT_TRUE(writer.commit_batch(kIncidentTime, {.opened = {other}}));
    for (int index = 0; index < 10; ++index) {
      EXPECT_TRUE(writer.commit_batch(kIncidentTime,
                                      index == 5 ? late_batch : make_refusal(other.connection_id)));
    }
    return log::find_segments(directory.get_path())->back();
  }

  LogBatch late_opening{.opened = {log::make_opened_record(1, "late-robot")}};
};

TEST_F(LateRobotTest, IndexesOnlySegmentsThatMentionTheRobot) {
  const auto related_size = file_size(write_gateway_segment(late_opening));
  const auto unrelated_size = file_size(write_gateway_segment(make_refusal()));
  for (const std::string& robot : {std::string{"late-robot"}, to_string(opened.robot_key)}) {
    EXPECT_THAT(list_entries({.robot = robot}), ElementsAre("late-robot connected"));
    const auto input =
        timeline::read_timeline({&directory.get_path(), 1}, {.robot = robot}).value().input;
    EXPECT_LT(input.byte_count, related_size + unrelated_size / 2);
    EXPECT_EQ(input.torn_paths.size(), 0U);
  }
}

TEST_F(LateRobotTest, ReportsDamageThatHidesTheRobot) {
  write_gateway_segment(late_opening);
  const std::filesystem::path path = write_gateway_segment(late_opening);
  std::ostringstream content;
  content << std::ifstream{path}.rdbuf();
  std::string bytes = content.str();
  for (std::size_t offset = 0; (offset = bytes.find("late-robot")) != std::string::npos;) {
    bytes.replace(offset - 2 * kKeySize - 1, 2 * kKeySize + 2, 2 * kKeySize + 2, 'x');
  }
  std::ofstream{path} << bytes;
  EXPECT_TRUE(timeline::read_timeline({&directory.get_path(), 1}, {.robot = "late-robot"})
                  ->input.has_damage());
}

TEST_F(TimelineTest, FindsEventBetweenTwoStartsWithAnOldClock) {
  {
    log::SegmentWriter writer{make_config(Role::robot)};
    ASSERT_TRUE(writer.commit_batch(kIncidentTime - 48h, make_refusal()));
    ASSERT_TRUE(writer.commit_batch(kIncidentTime, make_refusal()));
  }
  write_run(Role::robot, kIncidentTime - 47h, make_refusal());
  EXPECT_THAT(list_entries({.since = kIncidentTime}), testing::SizeIs(1));
}

TEST_F(TimelineTest, NamesRobotWithoutConnectionInTheTimeRange) {
  write_run(Role::gateway, kIncidentTime - 48h, {.opened = {log::make_opened_record(1, "r1")}});
  write_run(Role::robot, kIncidentTime - 48h, {.opened = {opened}});
  write_run(Role::gateway, kIncidentTime - 24h, make_refusal());
  write_run(Role::robot, kIncidentTime - 24h, make_refusal());
  write_run(Role::robot, kIncidentTime, make_refusal());
  EXPECT_THAT(list_entries({.has_all_robots = true, .since = kIncidentTime}),
              ElementsAre("r1 refused"));
  EXPECT_THAT(list_entries({.robot = "r1", .since = kIncidentTime}), ElementsAre("r1 refused"));
}

TEST_F(TimelineTest, ListsCrashAfterReconnectionAtStartOfSegment) {
  auto second = log::make_opened_record(1, "r1");
  const auto first = second;
  second.connection_id = ConnectionId{2};
  {
    log::SegmentWriter writer{make_rotating_config(Role::gateway)};
    ASSERT_TRUE(writer.commit_batch(kIncidentTime, {.opened = {first}}));
    ASSERT_TRUE(writer.commit_batch(kIncidentTime,
                                    {.opened = {second}, .closed = {{first.connection_id}}}));
  }
  const auto segment = log::find_segments(directory.get_path())->back();
  resize_file(segment, file_size(segment) - log::kSegmentTrailerSize);
  log::recover_segments(segment.parent_path());
  EXPECT_THAT(list_entries({.robot = "r1"}), testing::Contains("r1 crash"));
}

TEST_F(TimelineTest, ListsCrashBeforeTrailerOfPreviousSegmentOnce) {
  {
    log::SegmentWriter writer{make_rotating_config(Role::gateway)};
    ASSERT_TRUE(writer.commit_batch(kIncidentTime, {.opened = {log::make_opened_record(1, "r1")}}));
    ASSERT_TRUE(writer.commit_batch(kIncidentTime + 1s, make_refusal()));
  }
  const auto segments = log::find_segments(directory.get_path()).value();
  for (const auto& segment : segments) {
    resize_file(segment, file_size(segment) - log::kSegmentTrailerSize);
  }
  log::recover_segments(segments.back().parent_path());
  EXPECT_THAT(list_entries({.robot = "r1"}), ElementsAre("r1 connected", "r1 crash"));
}

TEST_F(TimelineTest, ListsGatewayWithPreviousKeyUnderOneName) {
  const std::vector<PublicKey> keys{{{std::byte{1}}}, {{std::byte{2}}}};
  SimulatedRun run{make_config(Role::gateway), keys, 2};
  for (const std::uint8_t index : std::array<std::uint8_t, 2>{0, 1}) {
    opened = log::make_opened_record(index, "r");
    opened.gateway_key = keys[index];
    ASSERT_TRUE(run.commit_batch({.opened = {opened}}, kIncidentTime + index * 1h, index));
  }
  run.crash();
  log::recover_segments(make_config(Role::gateway).state_directory / log::kLogDirectoryName);
  rename(make_config(Role::gateway).state_directory / log::kLogDirectoryName,
         directory.get_path() / "archive");
  const auto expect_entries = [this](const std::string& name) {
    const auto result = read_entries(directory.get_path(), {.has_all_robots = true});
    EXPECT_THAT(result, testing::Each(Field(&Entry::gateway, name)));
    EXPECT_THAT(list_crashes(), ElementsAre(Field(&Entry::time, kIncidentTime + 1h)));
  };
  expect_entries("archive");
  opened.peer_name = "192.0.2.1:7000";
  write_run(Role::robot, kIncidentTime, {.opened = {opened}});
  expect_entries(opened.peer_name);
}

TEST_F(TimelineTest, SeparatesGatewayThatHasStartedFromCopyOfAnother) {
  write_run(Role::gateway, kIncidentTime, {.opened = {opened}});
  opened.peer_name = "192.0.2.1:7000";
  write_run(Role::robot, kIncidentTime, {.opened = {opened}});
  opened = log::make_opened_record(2, "r2");
  opened.gateway_key.bytes[0] = std::byte{9};
  write_run(Role::gateway, kIncidentTime + 1s, {.opened = {opened}});
  const auto result = read_entries(directory.get_path(), {.robot = "r2"});
  EXPECT_THAT(result, ElementsAre(Field(&Entry::gateway, to_string(opened.gateway_key))));
}

TEST_F(TimelineTest, ListsCrashInRotationWithoutConnectionOnce) {
  {
    log::SegmentWriter writer{make_rotating_config(Role::robot)};
    ASSERT_TRUE(writer.commit_batch(kIncidentTime, make_refusal()));
    ASSERT_TRUE(writer.commit_batch(kIncidentTime + 1s, make_refusal()));
  }
  const auto segments = log::find_segments(directory.get_path()).value();
  std::ranges::for_each(segments, remove_trailer);
  log::recover_segments(segments.back().parent_path());
  EXPECT_THAT(list_crashes(), ElementsAre(Field(&Entry::time, kIncidentTime + 1s)));
}

TEST_F(TimelineTest, ListsCrashOfOperatorBeforeItsFirstCommitOnce) {
  const auto open_links = [this] {
    log::LogConfig config = make_config(Role::robot);
    config.disk_access = log::DiskAccess::deferred;
    config.run = std::make_shared<log::Run>(directory.get_path(), std::vector{opened.robot_key},
                                            /*is_operator=*/true);
    for (const char* name : {"gateway-0", "gateway-1"}) {
      config.state_directory = directory.get_path() / name;
      log::open_log_writer(config).value().reset();
    }
    return config.run;
  };
  const auto crashed_run = open_links();
  open_links();
  EXPECT_THAT(list_crashes(), ElementsAre(Field(&Entry::detail, "before_restart")));
}

TEST_F(TimelineTest, ListsCrashWhoseSegmentWasArchivedBeforeRestart) {
  SimulatedRun run = start_run(Role::robot);
  ASSERT_TRUE(run.commit_batch(make_refusal(), kIncidentTime));
  run.crash();
  const auto segment = log::find_segments(directory.get_path())->back();
  rename(segment, directory.get_path() / segment.filename());
  start_run(Role::robot).stop();
  EXPECT_THAT(list_crashes(), ElementsAre(Field(&Entry::time, kIncidentTime)));
  EXPECT_THAT(list_crashes({.until = kIncidentTime}), testing::SizeIs(1));
  EXPECT_THAT(list_crashes({.since = kIncidentTime + 24h}), testing::IsEmpty());

  remove(directory.get_path() / segment.filename());
  EXPECT_THAT(list_crashes(), ElementsAre(Field(&Entry::detail, "before_restart")));
}

TEST_F(TimelineTest, ListsNoCrashIfPowerLossAfterOrderlyExitRemovesTrailer) {
  write_run(Role::robot, kIncidentTime, make_refusal());
  remove_trailer(log::find_segments(directory.get_path())->back());
  start_run(Role::robot).stop();
  EXPECT_THAT(list_crashes(), testing::IsEmpty());
}

TEST_F(TimelineTest, ListsNoCrashAfterStartFromBackupOfRunningEndpoint) {
  const auto state_directory = make_config(Role::robot).state_directory;
  SimulatedRun run = start_run(Role::robot);
  ASSERT_TRUE(run.commit_batch(make_refusal(), kIncidentTime));
  copy(state_directory, directory.get_path() / "backup", std::filesystem::copy_options::recursive);
  run.stop();
  remove_all(state_directory);
  rename(directory.get_path() / "backup", state_directory);
  start_run(Role::robot).stop();
  EXPECT_THAT(list_crashes(), testing::IsEmpty());
}

TEST_F(TimelineTest, NamesTheWriterOfEachSegmentOfASharedArchive) {
  for (const int index : {1, 2}) {
    log::LogConfig config = make_config(Role::robot);
    config.state_directory /= std::to_string(index);
    const auto record = log::make_opened_record(index, fmt::format("r{}", index));
    write_run(Role::gateway, kIncidentTime - 1h, {.opened = {record}});
    {
      log::SegmentWriter writer{config};
      ASSERT_TRUE(writer.commit_batch(kIncidentTime + index * 1s, make_refusal()));
      ASSERT_TRUE(writer.commit_batch(kIncidentTime + 1h, {.opened = {record}}));
    }
    const auto segment = log::find_segments(config.state_directory)->back();
    rename(segment, directory.get_path() / segment.filename());
  }
  EXPECT_THAT(
      list_entries({.has_all_robots = true, .since = kIncidentTime, .until = kIncidentTime + 1min}),
      ElementsAre("r1 refused", "r2 refused"));
}

TEST_F(TimelineTest, NameSelectsOnlyTheTimeInWhichRobotHadIt) {
  auto record = log::make_opened_record(1, "r1");
  write_run(Role::gateway, kIncidentTime, {.opened = {record}});
  ++record.epoch;
  record.peer_name = "spare";
  write_run(Role::gateway, kIncidentTime + 1s, {.opened = {record}});
  write_run(Role::robot, kIncidentTime + 1s, {.opened = {record}});
  write_run(Role::robot, kIncidentTime + 2s, make_refusal());
  EXPECT_THAT(list_entries({.robot = "r1"}), ElementsAre("r1 connected"));
  EXPECT_THAT(list_entries({.robot = "spare"}),
              ElementsAre("spare connected", "spare connected", "spare refused"));
}

TEST_F(TimelineTest, ListsResetOfFailedCommitAtItsTimeAndNoLaterCrash) {
  {
    log::SegmentWriter writer{make_config(Role::gateway)};
    ASSERT_TRUE(writer.commit_batch(kIncidentTime, {.opened = {log::make_opened_record(1, "r1")}}));
    {
      const log::FileSizeLimit limit{0};
      ASSERT_FALSE(writer.commit_batch(
          kIncidentTime + 1s,
          {.ranges = {make_range(RangeKind::sent, 0, 5)}, .closed = {{kOpened.connection_id}}}));
    }
    ASSERT_TRUE(writer.commit_batch(kIncidentTime + 1min, {}));
  }
  const auto segment = log::find_segments(directory.get_path())->back();
  resize_file(segment, file_size(segment) - log::kSegmentTrailerSize);
  log::recover_segments(segment.parent_path());
  EXPECT_THAT(list_entries({.robot = "r1"}), ElementsAre("r1 connected", "r1 reset"));
  EXPECT_THAT(list_entries({.robot = "r1", .since = kIncidentTime + 2s}), testing::IsEmpty());
}

TEST_F(TimelineTest, SeparatesGatewaysOfSharedArchiveThatIsNamedLog) {
  const auto archive = directory.get_path() / "archive";
  create_directories(archive / log::kLogDirectoryName);
  log::LogConfig config = make_config(Role::gateway);
  for (const std::uint8_t number : std::array<std::uint8_t, 2>{1, 2}) {
    opened = log::make_opened_record(number, "r");
    opened.gateway_key.bytes[0] = std::byte{number};
    ASSERT_TRUE(log::SegmentWriter{config}.commit_batch(kIncidentTime, {.opened = {opened}}));
    copy(config.state_directory / log::kLogDirectoryName, archive / log::kLogDirectoryName);
    copy_file(config.state_directory / "next-segment-000", archive / "next-segment-000",
              std::filesystem::copy_options::overwrite_existing);
    remove_all(config.state_directory);
  }
  opened.peer_name = "192.0.2.1:7000";
  write_run(Role::robot, kIncidentTime, {.opened = {opened}});
  const auto count_entries_with_address = [this] {
    const auto result = read_entries(directory.get_path(), {.has_all_robots = true});
    return std::ranges::count(result, opened.peer_name, &timeline::Entry::gateway);
  };
  EXPECT_EQ(count_entries_with_address(), 2);
  remove(archive / "next-segment-000");
  EXPECT_EQ(count_entries_with_address(), 2);
}

}  // namespace
}  // namespace mpdgram::reconcile
