#pragma once

#include <algorithm>

#include "base/duration_math.h"

namespace mpdgram::congestion {

/// The period in which a subflow counts as congested. After the latest sign of congestion, it
/// continues for as long as it has lasted, within limits. A radio stall thus restricts the window
/// only briefly, and overload for longer.
class CongestionEpisode {
 public:
  /// Starts or extends the episode.
  void handle_congestion(TimePoint now) {
    if (now - end_ > kMaxInterruption) {
      start_ = now;
    }
    end_ = now + std::clamp(now - start_, kMinHoldTime, kMaxHoldTime);
  }

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_; }
  /// Returns the time since the start of the episode, or 0 if none is active.
  [[nodiscard]] Duration get_duration(TimePoint now) const {
    return is_active(now) ? now - start_ : Duration::zero();
  }

 private:
  static constexpr Duration kMinHoldTime = 200ms;
  static constexpr Duration kMaxHoldTime = 1500ms;
  /// Congestion that returns this soon continues the previous episode.
  static constexpr Duration kMaxInterruption = 400ms;

  TimePoint start_ = kDistantPast;
  TimePoint end_ = kDistantPast;
};

}  // namespace mpdgram::congestion
