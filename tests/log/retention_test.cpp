#include "runtime/log/retention.h"

#include <fstream>

#include <gmock/gmock.h>

#include "log/diagnostic_recorder.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/log/segment_directory.h"

namespace mpdgram::log {
namespace {

using std::chrono::days;
using testing::ElementsAre;

constexpr Retention::SystemTime kToday = std::chrono::sys_days{std::chrono::year{2030} / 1 / 1};
constexpr Retention::SystemTime kUnsetTime{std::chrono::seconds{100}};

class RetentionTest : public testing::Test {
 public:
  [[nodiscard]] std::filesystem::path get_segment_path(std::uint64_t segment_index) const {
    return directory.get_path() / format_segment_name({0, segment_index}, 0);
  }

  void create_segments(const std::vector<Retention::SystemTime>& write_times) const {
    for (std::size_t index = 0; index < write_times.size(); ++index) {
      std::ofstream{get_segment_path(index)} << "content";
      last_write_time(get_segment_path(index),
                      std::chrono::file_clock::from_sys(write_times[index]));
    }
  }

  /// Applies the retention `elapsed` after kToday, and returns the indexes that remain.
  std::vector<std::uint64_t> apply_retention(days elapsed = {}) {
    retention.delete_expired_segments(TimePoint{elapsed}, kToday + elapsed);
    std::vector<std::uint64_t> indexes;
    const auto segments = list_log_directory(directory.get_path());
    for (const auto& [name, path] : segments.value()) {
      indexes.push_back(name.segment_index);
    }
    return indexes;
  }

  TemporaryDirectory directory;
  Retention retention{directory.get_path(), days{30}, std::make_shared<SegmentWriteTimes>()};
};

TEST_F(RetentionTest, DeletesAndReportsExpiredSegments) {
  const DiagnosticRecorder diagnostics;
  create_segments({kToday - days{40}, kToday - days{31}, kToday - days{29}, kToday});
  EXPECT_THAT(apply_retention(), ElementsAre(2, 3));
  EXPECT_THAT(diagnostics.messages, ElementsAre(testing::HasSubstr("deleted 2")));
}

TEST_F(RetentionTest, KeepsSegmentOfUnsetClockAsLongAsItsSuccessor) {
  create_segments({kUnsetTime, kToday - days{10}, kToday});
  EXPECT_THAT(apply_retention(days{19}), ElementsAre(0, 1, 2));
  EXPECT_THAT(apply_retention(days{21}), ElementsAre(2));
}

TEST_F(RetentionTest, KeepsSegmentOlderThanItsPredecessorAlsoOnceThatIsDeleted) {
  create_segments({kToday - days{40}, kToday - days{400}, kToday});
  EXPECT_THAT(apply_retention(), ElementsAre(1, 2));
  EXPECT_THAT(apply_retention(days{1}), ElementsAre(1, 2));
}

TEST_F(RetentionTest, KeepsSegmentsOfEarlierRunDuringForwardClockStep) {
  create_segments({kToday, kToday});
  ASSERT_THAT(apply_retention(), ElementsAre(0, 1));
  retention.delete_expired_segments(TimePoint{}, kToday + days{60});
  EXPECT_THAT(apply_retention(), ElementsAre(0, 1));
  EXPECT_THAT(apply_retention(days{31}), ElementsAre(1));
}

TEST_F(RetentionTest, KeepsOwnSegmentAfterClockStep) {
  create_segments({kToday - days{41}, kToday - days{40}, kToday});
  retention.add_written_segment(TimePoint{}, get_segment_path(1));
  EXPECT_THAT(apply_retention(), ElementsAre(1, 2));
  retention = {directory.get_path(), days{30}, std::make_shared<SegmentWriteTimes>()};
  EXPECT_THAT(apply_retention(), ElementsAre(1, 2));
}

TEST_F(RetentionTest, IsNotStoppedBySegmentFromTheFuture) {
  create_segments({kToday + days{900}, kToday - days{40}, kToday});
  EXPECT_THAT(apply_retention(), ElementsAre(0, 2));
}

TEST_F(RetentionTest, DeletesNothingWhileTheClockIsUnset) {
  create_segments({kToday - days{10}, kUnsetTime, kUnsetTime + days{35}});
  retention.delete_expired_segments({}, kUnsetTime + days{40});
  EXPECT_THAT(apply_retention(), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace mpdgram::log
