#pragma once

#include <algorithm>
#include <utility>
#include <vector>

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
  void detect_step(TimePoint now, Duration offset, Duration stated_error) {
    const Duration step = offset - std::exchange(offset_, offset).value_or(offset);
    const Duration max_drift =
        scale_duration(now - std::exchange(read_time_, now), PeerClock::kMaxDrift);
    if (std::chrono::abs(step) > 2 * stated_error + kReadError + max_drift) {
      add_step(step);
    }
  }

  [[nodiscard]] Bounds compute_bounds(TimePoint now, Duration offset, Duration stated_error) {
    detect_step(now, offset, stated_error);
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
  static constexpr std::size_t kMaxReferenceCount = 16;

  /// Large steps can add up to a small one, so each is compared with the earlier settings.
  void add_step(Duration step) {
    step_sum_ += step;
    const auto reference = std::ranges::find_if(references_, [this](Duration sum) {
      return std::chrono::abs(step_sum_ - sum) < kMinEvidentError;
    });
    if (reference != references_.end()) {
      total_step_ = step_sum_ - *reference;
      return;
    }
    total_step_ = 0s;
    references_.resize(std::min(references_.size() + 1, kMaxReferenceCount));
    references_.back() = step_sum_;
  }

  std::optional<Duration> offset_;
  TimePoint read_time_ = kDistantPast;
  Duration step_sum_{};
  /// The first value of `step_sum_` in each range that the clock has had.
  std::vector<Duration> references_{Duration{}};
  Duration total_step_{};  ///< From the nearby reference.
};

}  // namespace mpdgram::path
