#include "runtime/timeline/timeline.h"

#include "reconcile/reconciler_fixture.h"
#include "runtime/log/segment_recovery.h"

namespace mpdgram::reconcile {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr WallTime kIncidentTime{std::chrono::days{20'000}};

class TimelineTest : public ReconcilerTest {
 protected:
  static LogBatch make_refusal(ConnectionId connection_id = {}) {
    return {.ranges = {{.connection_id = connection_id, .kind = RangeKind::refused, .count = 1}}};
  }

  /// Adds a segment with `batch` to the log of `role`.
  void write_run(Role role, WallTime time, const LogBatch& batch) const {
    ASSERT_TRUE(log::SegmentWriter{make_config(role)}.commit_batch(time, batch));
  }

  /// Returns each entry as "ROBOT KIND".
  [[nodiscard]] std::vector<std::string> list_entries(const timeline::Query& query) const {
    std::vector<std::string> texts;
    const auto result = timeline::read_timeline({&directory.get_path(), 1}, query).value();
    texts.reserve(result.entries.size());
    for (const timeline::Entry& entry : result.entries) {
      texts.push_back(fmt::format("{} {}", entry.robot, entry.kind));
    }
    return texts;
  }
};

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

}  // namespace
}  // namespace mpdgram::reconcile
