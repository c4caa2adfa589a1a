#include "runtime/io/arrival_time.h"

#include <gtest/gtest.h>

namespace mpdgram::io {
namespace {

using namespace std::chrono_literals;

constexpr ClockSample kEmpty{TimePoint{100s}, 200s, 1'800'000'000s};

/// Returns the clocks at `elapsed` after kEmpty, when the wall clock has been stepped by `step`.
ClockSample make_sample(Duration elapsed, Duration step = {}) {
  return {kEmpty.host_time + elapsed, kEmpty.boot_time + elapsed,
          kEmpty.wall_time + elapsed + step};
}

TEST(ArrivalTimeTest, IsExactWithoutClockAdjustment) {
  const ClockSample arrival = make_sample(30ms);
  EXPECT_EQ(convert_timestamp(arrival.wall_time, kEmpty, make_sample(500ms)), arrival.host_time);
}

TEST(ArrivalTimeTest, IsNeverLaterThanTrueArrivalAfterWallClockStep) {
  for (const Duration step : {-3'600'000ms, -400ms, -100ms, 100ms, 400ms, 3'600'000ms}) {
    for (const ClockSample& arrival : {make_sample(200ms), make_sample(200ms, step)}) {
      const TimePoint converted =
          convert_timestamp(arrival.wall_time, kEmpty, make_sample(500ms, step));
      EXPECT_LE(converted, arrival.host_time) << "step in ns: " << step.count();
      EXPECT_GE(converted, kEmpty.host_time) << "step in ns: " << step.count();
    }
  }
}

TEST(ArrivalTimeTest, IsExactAfterStepLongerThanReadInterval) {
  for (const Duration step : {-1h, 1h}) {
    const ClockSample arrival = make_sample(200ms, step);
    EXPECT_EQ(convert_timestamp(arrival.wall_time, kEmpty, make_sample(500ms, step)),
              arrival.host_time);
  }
}

TEST(ArrivalTimeTest, IsNeverLaterThanTrueArrivalWhileClockIsSlowed) {
  const auto make_slowed_sample = [](Duration elapsed) {
    ClockSample sample = make_sample(elapsed * 11 / 12);
    sample.host_time = kEmpty.host_time + elapsed;
    return sample;
  };
  const ClockSample arrival = make_slowed_sample(10s);
  const TimePoint converted =
      convert_timestamp(arrival.wall_time, kEmpty, make_slowed_sample(10s + 120ms));
  EXPECT_LE(converted, arrival.host_time);
  EXPECT_GE(converted, arrival.host_time - 5ms);
}

TEST(ArrivalTimeTest, LimitsPacketThatArrivesDuringReadToSampleTime) {
  const ClockSample current = make_sample(10ms);
  EXPECT_EQ(convert_timestamp(make_sample(11ms).wall_time, kEmpty, current), current.host_time);
}

TEST(ArrivalTimeTest, WithLaterBiasIsExactIfStepIsLongerThanWait) {
  for (const Duration step : {-3'600'000ms, -90ms, 90ms, 3'600'000ms}) {
    for (const ClockSample& arrival : {make_sample(495ms), make_sample(495ms, step)}) {
      EXPECT_EQ(convert_timestamp(arrival.wall_time, kEmpty, make_sample(500ms, step),
                                  ArrivalBias::later),
                arrival.host_time)
          << "step in ns: " << step.count();
    }
  }
}

TEST(ArrivalTimeTest, WithLaterBiasIsNeverEarlierThanTrueArrivalWhileClockIsAccelerated) {
  const auto make_accelerated_sample = [](Duration elapsed) {
    ClockSample sample = make_sample(elapsed * 13 / 12);
    sample.host_time = kEmpty.host_time + elapsed;
    return sample;
  };
  const ClockSample arrival = make_accelerated_sample(10s);
  const TimePoint converted = convert_timestamp(
      arrival.wall_time, kEmpty, make_accelerated_sample(10s + 120ms), ArrivalBias::later);
  EXPECT_GE(converted, arrival.host_time);
  EXPECT_LE(converted, arrival.host_time + 10ms);
}

}  // namespace
}  // namespace mpdgram::io
