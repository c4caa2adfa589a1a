#include "core/connection/throttle_detector.h"

#include <gmock/gmock.h>

namespace mpdgram::connection {
namespace {

using namespace std::chrono_literals;

class ThrottleDetectorTest : public testing::Test {
 public:
  /// Returns the seconds at which the port changes, while each sample adds the given counts.
  std::vector<int> run_for(Duration duration, int sent_count, int lost_count, int refused_count) {
    std::vector<int> change_seconds;
    for (const TimePoint start = now_; now_ - start < duration;) {
      now_ += ThrottleDetector::kSampleInterval;
      path_.datagrams_sent += sent_count;
      path_.packets_lost += lost_count;
      load.sent_count += sent_count;
      load.refused_count += refused_count;
      if (detector_.check_path(now_, load, path_)) {
        change_seconds.push_back(static_cast<int>((now_ - start) / 1s));
      }
    }
    return change_seconds;
  }

  ThrottleDetector::ConnectionLoad load;

 private:
  TimePoint now_;
  PathStatistics path_{.subflow_id = 1};
  ThrottleDetector detector_;
};

TEST_F(ThrottleDetectorTest, IgnoresOrdinaryLossAndOneBadSample) {
  EXPECT_THAT(run_for(60s, 400, 8, 0), testing::IsEmpty());
  EXPECT_THAT(run_for(2s, 400, 200, 0), testing::IsEmpty());
  EXPECT_THAT(run_for(60s, 400, 0, 0), testing::IsEmpty());
}

TEST_F(ThrottleDetectorTest, IgnoresMissesOnlyWhileGatewayLimitIsReached) {
  load.peer_limit = 30;
  EXPECT_THAT(run_for(60s, 50, 10, 350), testing::IsEmpty());
  load.peer_limit = 800;
  EXPECT_THAT(run_for(4s, 50, 0, 350), testing::ElementsAre(4));
}

TEST_F(ThrottleDetectorTest, BacksOffUntilPathHasRecovered) {
  EXPECT_THAT(run_for(160s, 50, 0, 350), testing::ElementsAre(6, 12, 24, 48, 96, 156));
  EXPECT_THAT(run_for(120s, 400, 0, 0), testing::IsEmpty());
  EXPECT_THAT(run_for(12s, 400, 100, 0), testing::ElementsAre(4, 10));
}

}  // namespace
}  // namespace mpdgram::connection
