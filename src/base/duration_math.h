#pragma once

#include <chrono>

#include "mpdgram/clock.h"

namespace mpdgram {

using namespace std::chrono_literals;

/// The time of something that has not happened. Subtracting it from a clock reading cannot
/// overflow.
inline constexpr TimePoint kDistantPast{Duration::min() / 4};

[[nodiscard]] constexpr double to_seconds(Duration duration) {
  return static_cast<double>(duration.count()) * 1e-9;
}

[[nodiscard]] constexpr Duration scale_duration(Duration duration, double factor) {
  return Duration{static_cast<Duration::rep>(static_cast<double>(duration.count()) * factor)};
}

[[nodiscard]] constexpr double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

}  // namespace mpdgram
