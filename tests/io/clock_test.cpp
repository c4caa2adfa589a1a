#include "runtime/io/clock.h"

#include <gtest/gtest.h>

namespace mpdgram::io {
namespace {

using namespace std::chrono_literals;

TEST(ClockTest, HostTimeNeverDecreases) {
  TimePoint previous = read_host_time();
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    const TimePoint current = read_host_time();
    ASSERT_GE(current, previous);
    previous = current;
  }
}

TEST(ClockTest, AppliesOffsetAndDrift) {
  const Clock clock{.offset = -5s, .drift_ppm = 250, .drift_origin = TimePoint{100s}};
  const Duration error = clock.from_host_time(TimePoint{1100s}) - TimePoint{1095s + 250ms};
  EXPECT_LE(std::chrono::abs(error), 1ns);
}

TEST(ClockTest, WallClockOffsetConvertsEndpointTimeToWallTime) {
  const Clock clock{.offset = 1000h};
  const Duration earliest = read_system_clock(CLOCK_REALTIME);
  const Duration converted = clock.get_time().time_since_epoch() + measure_wall_clock_offset(clock);
  EXPECT_GE(converted, earliest - 1ms);
  EXPECT_LE(converted, read_system_clock(CLOCK_REALTIME) + 1ms);
}

}  // namespace
}  // namespace mpdgram::io
