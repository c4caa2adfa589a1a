#include "runtime/io/arrival_time.h"

#include <algorithm>
#include <utility>

#include "runtime/io/clock.h"

namespace mpdgram::io {
namespace {

/// adjtimex can slow a clock to 89.95% of its rate, which hides less than 1/8 of what it shows.
constexpr int kSlewLossDivisor = 8;
/// Covers the time between the readings of one ClockSample.
constexpr Duration kSampleTolerance = std::chrono::milliseconds{1};

}  // namespace

ClockSample read_clock_sample() {
  return {read_host_time(), read_system_clock(CLOCK_BOOTTIME), read_system_clock(CLOCK_REALTIME)};
}

ClockSample read_late_clock_sample() {
  constexpr Duration kMaxReadInterval = std::chrono::microseconds{200};
  while (true) {
    ClockSample sample = read_clock_sample();
    const TimePoint start_time = std::exchange(sample.host_time, read_host_time());
    if (sample.host_time - start_time <= kMaxReadInterval) {
      return sample;
    }
  }
}

TimePoint convert_timestamp(Duration timestamp, const ClockSample& empty,
                            const ClockSample& current, ArrivalBias bias) {
  const Duration host_interval = current.host_time - empty.host_time;
  const Duration boot_interval = current.boot_time - empty.boot_time;
  const Duration step = current.wall_time - empty.wall_time - boot_interval;

  // The packet arrived either after the step or before it.
  const Duration apparent_age = current.wall_time - timestamp;
  const auto [smaller_age, greater_age] = std::minmax({apparent_age, apparent_age - step});
  const bool is_greater = bias == ArrivalBias::earlier
                              ? greater_age <= boot_interval + kSampleTolerance
                              : smaller_age < -kSampleTolerance;
  const Duration age = std::max(is_greater ? greater_age : smaller_age, Duration::zero());

  const Duration slew = host_interval - boot_interval;
  const Duration correction = bias == ArrivalBias::earlier
                                  ? std::clamp(slew, Duration::zero(), age / kSlewLossDivisor)
                                  : std::clamp(slew, -age / kSlewLossDivisor, Duration::zero());
  return current.host_time - std::clamp(age + correction, Duration::zero(), host_interval);
}

}  // namespace mpdgram::io
