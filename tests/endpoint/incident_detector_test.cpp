#include "core/endpoint/incident_detector.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace mpdgram::endpoint {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class IncidentDetectorTest : public testing::Test {
 public:
  IncidentDetectorTest() { EXPECT_THAT(add_sample(PathStatus::active), ElementsAre("lte/up/1")); }

  /// Returns each new record as "SUBJECT/DETAIL/COUNT".
  std::vector<std::string> add_sample(PathStatus status = PathStatus::active) {
    if (!sample.paths.empty()) {
      sample.paths.front().status = status;
    }
    std::vector<std::string> descriptions;
    detector.check_state(now += 250ms, sample);
    for (const EventRecord& record : std::exchange(log.get_pending_batch(now).events, {})) {
      EXPECT_EQ(record.local_time, now);
      descriptions.push_back(fmt::format("{}/{}/{}", record.subject, record.detail, record.count));
      totals[record.kind] += record.count;
    }
    return descriptions;
  }

  TimePoint now;
  ConnectionStatistics sample{.paths = {{.name = "lte"}}};
  LogBatcher log;
  IncidentDetector detector{ConnectionId{1}, log};
  std::map<EventKind, std::uint64_t> totals;
};

TEST_F(IncidentDetectorTest, IgnoresStandbyAndBriefSuspicion) {
  for (const auto status : {PathStatus::standby, PathStatus::suspect, PathStatus::active}) {
    EXPECT_THAT(add_sample(status), IsEmpty());
  }
}

TEST_F(IncidentDetectorTest, RecordsOutageThatOneSampleSees) {
  sample.paths.front().receive_silence = 150ms;
  EXPECT_THAT(add_sample(PathStatus::suspect), ElementsAre("lte/suspect/1"));
  sample.paths.front().packets_lost = 7;
  EXPECT_THAT(add_sample(), ElementsAre("lte/up/1", "lte//7"));
}

TEST_F(IncidentDetectorTest, DatesOneWayOutageAtTheFirstSuspicion) {
  ASSERT_THAT(add_sample(PathStatus::suspect), IsEmpty());
  detector.check_state(now + 250ms, sample);
  EXPECT_EQ(log.get_pending_batch(now).events.at(0).local_time, now);
}

TEST_F(IncidentDetectorTest, RecordsRemovedPathUnreachablePeerAndDrops) {
  sample = {.is_reachable = false};
  sample.datagrams.dropped[static_cast<std::size_t>(DropReason::expired)] = 3;
  EXPECT_THAT(add_sample(), ElementsAre("lte/removed/1", "/unreachable/1", "expired//3"));
  EXPECT_THAT(add_sample(), IsEmpty());
}

TEST_F(IncidentDetectorTest, FollowsTheNewerSubflowOfAPath) {
  sample.paths.front().packets_lost = 7;
  add_sample();
  sample.paths.push_back(
      {.name = "lte", .subflow_id = 1, .status = PathStatus::active, .packets_lost = 2});
  EXPECT_THAT(add_sample(PathStatus::failed), ElementsAre("lte//2"));
}

TEST_F(IncidentDetectorTest, BoundsRecordsOfFlappingPathAndKeepsTotalsAndFinalStatus) {
  constexpr std::size_t kDurationSeconds = 1000;
  std::size_t record_count = 0;
  for (std::size_t index = 0; index < 4 * kDurationSeconds; ++index) {
    ++sample.paths.front().packets_lost;
    record_count += add_sample(index % 2 == 0 ? PathStatus::failed : PathStatus::active).size();
  }
  EXPECT_LE(record_count, 2 * (kDurationSeconds + 20));
  now += 1s;
  EXPECT_THAT(add_sample(PathStatus::link_down),
              testing::Contains(testing::StartsWith("lte/link_down/")));
  EXPECT_EQ(totals[EventKind::path], 4 * kDurationSeconds + 2);
  EXPECT_EQ(totals[EventKind::loss], 4 * kDurationSeconds);
}

}  // namespace
}  // namespace mpdgram::endpoint
