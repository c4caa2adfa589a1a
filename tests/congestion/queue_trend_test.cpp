#include "core/path/congestion/queue_trend.h"

#include <functional>
#include <random>

#include <gtest/gtest.h>

namespace mpdgram::congestion {
namespace {

/// Starts after one second without a queue.
class QueueTrendTest : public testing::Test {
 protected:
  /// Relative delays include the offset between the two clocks.
  static constexpr Duration kBaseDelay = -7s;

  QueueTrendTest() { add_level(1s, 0ms); }

  /// Adds a sample every 5 ms, and returns the greatest slope that was reported meanwhile.
  double add_samples(Duration duration, const std::function<Duration(Duration)>& get_queue_delay) {
    double max_slope = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms, now += 5ms) {
      trend.add_sample(now, kBaseDelay + get_queue_delay(elapsed));
      max_slope = std::max(max_slope, trend.get_slope(jitter));
    }
    return max_slope;
  }
  double add_ramp(Duration duration, Duration initial_delay, double slope) {
    return add_samples(
        duration, [=](Duration elapsed) { return initial_delay + scale_duration(elapsed, slope); });
  }
  double add_level(Duration duration, Duration delay) { return add_ramp(duration, delay, 0); }

  TimePoint now{1h};
  Duration jitter{};
  QueueTrend trend;
};

TEST_F(QueueTrendTest, ReportsNoQueueWithoutSamples) {
  const QueueTrend empty;
  EXPECT_EQ(empty.get_latest().delay, 0s);
  EXPECT_EQ(empty.get_standing_delay(), 0s);
  EXPECT_EQ(empty.get_slope(0s), 0);
}

TEST_F(QueueTrendTest, SteepRampIsMeasuredWithinThreeIntervals) {
  EXPECT_NEAR(add_ramp(3 * QueueTrend::kShortestInterval, 0ms, 0.8), 0.8, 0.01);
}

TEST_F(QueueTrendTest, SlowRampIsMeasuredOnceItExceedsJitter) {
  jitter = 5ms;
  EXPECT_EQ(add_ramp(100ms, 0ms, 0.05), 0);
  EXPECT_NEAR(add_ramp(900ms, 5ms, 0.05), 0.05, 0.005);
}

TEST_F(QueueTrendTest, SlopeEndsWithRamp) {
  add_ramp(200ms, 0ms, 0.5);
  add_level(500ms, 100ms);
  EXPECT_EQ(trend.get_slope(jitter), 0);
}

TEST_F(QueueTrendTest, StepIsStandingDelayWithoutSlope) {
  EXPECT_EQ(add_level(QueueTrend::kShortestInterval, 45ms), 0);
  EXPECT_EQ(trend.get_latest().delay, 45ms);
  EXPECT_EQ(trend.get_standing_delay(), 0ms);
  EXPECT_EQ(add_level(1s, 45ms), 0);
  EXPECT_EQ(trend.get_standing_delay(), 45ms);
}

TEST_F(QueueTrendTest, StallHasNoSlope) {
  for (const Duration stall : {30ms, 80ms, 135ms, 400ms}) {
    // All packets of a stall arrive at its end.
    EXPECT_EQ(add_ramp(stall, stall, -1), 0);
    EXPECT_EQ(add_level(1s, 0ms), 0);
    EXPECT_EQ(trend.get_standing_delay(), 0ms);
  }
}

TEST_F(QueueTrendTest, JitterHasNoSlope) {
  jitter = 5ms;  // The mean deviation of a uniform delay of up to 20 ms.
  std::minstd_rand random{1};
  EXPECT_EQ(add_samples(60s, [&](Duration) { return static_cast<int>(random() % 20'000) * 1us; }),
            0);
}

}  // namespace
}  // namespace mpdgram::congestion
