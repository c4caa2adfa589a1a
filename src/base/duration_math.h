#pragma once

#include <chrono>

#include "mpdgram/clock.h"

namespace mpdgram {

using namespace std::chrono_literals;

/// The time of something that has not happened. Subtracting it from a clock reading cannot
/// overflow.
inline constexpr TimePoint kDistantPast{Duration::min() / 4};

[[nodiscard]] constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>{duration}.count();
}

[[nodiscard]] constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>{duration}.count();
}

[[nodiscard]] constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>{seconds});
}

[[nodiscard]] constexpr Duration from_milliseconds(double milliseconds) {
  return from_seconds(milliseconds / 1000);
}

[[nodiscard]] constexpr Duration scale_duration(Duration duration, double factor) {
  return Duration{static_cast<Duration::rep>(static_cast<double>(duration.count()) * factor)};
}

[[nodiscard]] constexpr double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

}  // namespace mpdgram
