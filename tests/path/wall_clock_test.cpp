#include "core/path/wall_clock.h"

#include <gtest/gtest.h>

namespace mpdgram::path {
namespace {

TEST(WallClockBoundsTest, CoverInexactReturnFromLargeStep) {
  WallClock clock;
  const Duration initial_latest = clock.compute_bounds(TimePoint{}, 100s, 1ms).latest;
  (void)clock.compute_bounds(TimePoint{}, 90s, 1ms);
  EXPECT_EQ(clock.compute_bounds(TimePoint{}, 100s - 40ms, 1ms).latest, initial_latest);
}

}  // namespace
}  // namespace mpdgram::path
