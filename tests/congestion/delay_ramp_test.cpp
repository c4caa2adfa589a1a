#include "core/path/congestion/delay_ramp.h"

#include <functional>
#include <random>

#include <gtest/gtest.h>

namespace mpdgram::congestion {
namespace {

/// Starts after one second without a queue.
class DelayRampTest : public testing::Test {
 protected:
  /// Relative delays include the offset between the two clocks.
  static constexpr Duration kBaseDelay = -7s;

  DelayRampTest() { add_ramp(1s, 0ms, 0); }

  /// Adds a sample every 5 ms, and returns the greatest sustained height of a rise meanwhile.
  Duration add_samples(Duration duration, const std::function<Duration(Duration)>& get_delay) {
    Duration max_height{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms, now += 5ms) {
      ramp.add_sample(now, kBaseDelay + get_delay(elapsed), jitter);
      max_height = std::max(max_height, ramp.measure_rise().sustained_height);
    }
    return max_height;
  }
  Duration add_ramp(Duration duration, Duration initial_delay, double slope) {
    return add_samples(
        duration, [=](Duration elapsed) { return initial_delay + scale_duration(elapsed, slope); });
  }

  TimePoint now{1h};
  Duration jitter{};
  DelayRamp ramp{200ms};
};

TEST_F(DelayRampTest, SteepRampIsMeasuredEarly) {
  add_ramp(30ms, 0ms, 0.8);
  const DelayRamp::Rise rise = ramp.measure_rise();
  EXPECT_FALSE(rise.has_ended);
  EXPECT_NEAR(rise.slope, 0.8, 0.01);
  EXPECT_EQ(rise.height, 20ms);
  EXPECT_EQ(rise.smooth_height, 12ms);
}

TEST_F(DelayRampTest, SlowRampNeedsLongWindow) {
  add_ramp(1s, 0ms, 0.05);
  EXPECT_TRUE(ramp.measure_rise().has_ended);
  ramp = DelayRamp{1200ms};
  add_ramp(1s, 50ms, 0.05);
  EXPECT_FALSE(ramp.measure_rise().has_ended);
  EXPECT_NEAR(ramp.measure_rise().slope, 0.05, 0.005);
}

TEST_F(DelayRampTest, RiseEndsWithRamp) {
  add_ramp(200ms, 0ms, 0.5);
  add_ramp(30ms, 100ms, 0);
  EXPECT_TRUE(ramp.measure_rise().has_ended);
}

TEST_F(DelayRampTest, StepIsStandingDelayWithoutSustainedRise) {
  EXPECT_EQ(add_ramp(25ms, 45ms, 0), 0ms);
  EXPECT_EQ(ramp.measure_rise().height, 45ms);
  EXPECT_EQ(ramp.find_sample(60ms).delay, kBaseDelay);
  EXPECT_EQ(add_ramp(1s, 45ms, 0), 0ms);
  EXPECT_EQ(ramp.find_sample(60ms).delay, kBaseDelay + 45ms);
}

TEST_F(DelayRampTest, StallHasNoSustainedRise) {
  for (const Duration stall : {30ms, 80ms, 135ms, 400ms}) {
    // All packets of a stall arrive at its end.
    EXPECT_EQ(add_ramp(stall, stall, -1), 0ms);
    EXPECT_EQ(add_ramp(1s, 0ms, 0), 0ms);
  }
}

TEST_F(DelayRampTest, JitterHasNoSustainedRise) {
  jitter = 5ms;  // The mean deviation of a uniform delay of up to 20 ms.
  add_ramp(1s, 0ms, 0);
  std::minstd_rand random{1};
  EXPECT_EQ(add_samples(60s, [&](Duration) { return static_cast<int>(random() % 20'000) * 1us; }),
            0ms);
}

}  // namespace
}  // namespace mpdgram::congestion
