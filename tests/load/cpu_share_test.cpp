#include "core/gateway/load/cpu_share.h"

#include <gtest/gtest.h>

namespace mpdgram::load {
namespace {

using namespace std::chrono_literals;

class CpuShareTest : public testing::Test {
 protected:
  CpuShareTest() { share.handle_overload(now, 0.2); }

  /// Returns the estimate after `duration` with these measurements.
  double run_for(Duration duration, Duration queue_delay, double utilization = 0.15) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      share.handle_sample(now += 50ms, {.length = 50ms, .mean_queue_delay = queue_delay},
                          utilization);
    }
    return share.get_value();
  }

  TimePoint now{1000s};
  CpuShare share;
};

TEST_F(CpuShareTest, LastsWhileTheWorkerWaitsForItsCore) {
  EXPECT_EQ(run_for(4min, 6ms), 0.2);
  EXPECT_EQ(run_for(3s, 300us), 1);
}

TEST_F(CpuShareTest, EndsWhenTheWorkerUsesMore) { EXPECT_EQ(run_for(1s, 6ms, 0.3), 1); }

TEST_F(CpuShareTest, DoesNotOscillateUnderALimitThatCausesNoDelay) {
  EXPECT_EQ(run_for(10s, 300us), 1);
  share.handle_overload(now, 0.2);
  EXPECT_EQ(run_for(4min, 300us), 0.2);
  EXPECT_EQ(run_for(2min, 300us), 1);
}

}  // namespace
}  // namespace mpdgram::load
