#pragma once

#include <algorithm>
#include <utility>

#include "core/path/peer_clock.h"

namespace mpdgram::path {

/// Bounds the true time by an endpoint's wall clock and its stated error.
///
/// After a step that exceeds the stated error, the statement was false either before the step or
/// after it. The bounds then cover both cases, so the step extends no deadline at either end.
class WallClock {
 public:
  /// Since 1970.
  struct Bounds {
    Duration earliest{};
    Duration latest{};
  };

  /// `offset` is the wall clock less `now`.
  [[nodiscard]] Bounds compute_bounds(TimePoint now, Duration offset, Duration stated_error) {
    const Duration step = offset - std::exchange(offset_, offset).value_or(offset);
    const Duration max_drift =
        scale_duration(now - std::exchange(read_time_, now), PeerClock::kMaxDrift);
    if (std::chrono::abs(step) > 2 * stated_error + kReadError + max_drift) {
      total_step_ += std::chrono::abs(step) < kMinEvidentError ? step : 0s;
    }
    const Duration time = now.time_since_epoch() + offset;
    return {std::min(time, time - total_step_) - stated_error,
            std::max(time, time - total_step_) + stated_error};
  }

 private:
  /// The error of two readings of a wall clock and a monotonic one.
  static constexpr Duration kReadError = 500us;
  /// An error this large exceeds every round trip, so PeerClock rejects its samples. A clock that
  /// is set for the first time thus keeps its stated error.
  static constexpr Duration kMinEvidentError = 5s;

  std::optional<Duration> offset_;
  TimePoint read_time_ = kDistantPast;
  Duration total_step_{};
};

}  // namespace mpdgram::path
