#pragma once

#include "lab/application/clock_error.h"

namespace mpdgram::simulator {

/// The clocks of one simulated process, as functions of the true time.
class SimulatedClock {
 public:
  /// `wall_origin` is the reading of an exact wall clock at true time 0.
  SimulatedClock(const application::ClockError& error, Duration wall_origin)
      : origin_(kUptime + error.offset),
        drift_(error.drift_ppm * 1e-6),
        wall_origin_(wall_origin + error.wall_clock_error) {}

  [[nodiscard]] TimePoint to_local_time(history::TrueTime time) const {
    return origin_ + time + duration_cast<Duration>(time * drift_);
  }
  [[nodiscard]] Duration to_wall_time(history::TrueTime time) const { return wall_origin_ + time; }

  /// Returns a true time at which the clock has just reached `local_time`.
  [[nodiscard]] history::TrueTime to_true_time(TimePoint local_time) const {
    if (local_time > origin_ + kUptime) {
      return history::kEndOfTime;
    }
    const Duration elapsed = std::max(local_time, origin_) - origin_;
    history::TrueTime time = elapsed - duration_cast<Duration>(elapsed * (drift_ / (1 + drift_)));
    while (to_local_time(time) < local_time) {
      ++time;
    }
    return time;
  }

 private:
  /// The reading of an exact clock at true time 0. It exceeds any offset and any run's duration.
  static constexpr Duration kUptime = std::chrono::years{10};

  TimePoint origin_;
  double drift_;
  Duration wall_origin_;
};

}  // namespace mpdgram::simulator
