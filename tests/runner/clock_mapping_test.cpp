#include "lab/runner/clock_mapping.h"

#include <gtest/gtest.h>

#include "base/random_source.h"

namespace mpdgram::runner {
namespace {

using namespace std::chrono_literals;

/// The reference clock is an hour ahead, and 80 ppm faster.
history::TrueTime get_reference_time(history::TrueTime local_time) {
  return 1h + local_time + local_time / 12'500;
}

/// Returns the samples of one minute. Replies from 20 s to 30 s take `extra_delay` longer.
std::vector<ClockSample> make_samples(Duration extra_delay) {
  SeededRandomSource random{1};
  std::vector<ClockSample> samples;
  for (history::TrueTime time{}; time < 60s; time += 200ms) {
    const history::TrueTime arrival_time = time + 300us + random.draw_duration(1ms);
    const Duration reply_delay = time >= 20s && time < 30s ? extra_delay : 0s;
    samples.push_back(make_clock_sample(time, get_reference_time(arrival_time),
                                        arrival_time + reply_delay + random.draw_duration(100us)));
  }
  return samples;
}

TEST(ClockMappingTest, IsIdentityWithoutSamples) {
  const ClockMapping mapping{{}};
  EXPECT_EQ(mapping.to_reference_time(5s), 5s);
  EXPECT_EQ(mapping.get_max_error(5s), 0s);
}

TEST(ClockMappingTest, StaysWithinStatedErrorDespiteDriftAsymmetryAndCongestion) {
  for (const Duration extra_delay : {0ms, 100ms}) {
    const ClockMapping mapping{make_samples(extra_delay)};
    const Duration max_error = mapping.get_max_error(60s);
    EXPECT_LT(max_error, 1ms);
    for (history::TrueTime time = 10ms; time <= 60s; time += 70ms) {
      EXPECT_LE(abs(mapping.to_reference_time(time) - get_reference_time(time)), max_error);
    }
  }
}

TEST(ClockMappingTest, ErrorCoversDriftAfterLastSample) {
  const ClockMapping mapping{make_samples(0s)};
  EXPECT_LE(abs(mapping.to_reference_time(160s) - get_reference_time(160s)),
            mapping.get_max_error(160s));
}

}  // namespace
}  // namespace mpdgram::runner
