#pragma once

#include <chrono>

#include "mpdgram/clock.h"

namespace mpdgram::emulation {

inline constexpr double kBitsPerByte = 8;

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

}  // namespace mpdgram::emulation
