#pragma once

#include <ctime>

#include "mpdgram/clock.h"

namespace mpdgram::io {

[[nodiscard]] constexpr Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// `duration` must not be negative.
[[nodiscard]] constexpr timespec to_timespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {.tv_sec = seconds.count(), .tv_nsec = (duration - seconds).count()};
}

/// Returns the reading of the POSIX clock `clock_id`.
[[nodiscard]] Duration read_system_clock(clockid_t clock_id);

/// Returns CLOCK_MONOTONIC_RAW plus the time spent in suspend, equal in all processes of a host.
///
/// CLOCK_BOOTTIME is unsuitable: NTP slews it (chrony by up to 83,333 ppm), and the age bound
/// allows 500 ppm of relative drift.
[[nodiscard]] TimePoint read_host_time();

/// An endpoint's clock: the host time, with an optional error for experiments. Thread-safe.
struct Clock {
  Duration offset{};
  double drift_ppm = 0;
  /// The host time at which the accumulated drift is zero.
  TimePoint drift_origin{};

  [[nodiscard]] TimePoint get_time() const { return from_host_time(read_host_time()); }

  [[nodiscard]] TimePoint from_host_time(TimePoint host_time) const {
    return host_time + offset +
           std::chrono::duration_cast<Duration>((host_time - drift_origin) * (drift_ppm * 1e-6));
  }
};

/// Returns the wall clock (since 1970) less `clock`, to within 0.1 ms.
[[nodiscard]] Duration measure_wall_clock_offset(const Clock& clock);

}  // namespace mpdgram::io
