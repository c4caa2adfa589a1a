#pragma once

#include <deque>
#include <optional>

#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// A pipeline's running time stands still in PAUSED, but a frame inside the pipeline ages.
class PauseHistory {
 public:
  /// Returns the duration of the pauses since the previous call. They advance the base time.
  [[nodiscard]] Duration update_base_time(Duration base_time) {
    const Duration duration = base_time - base_time_.value_or(base_time);
    base_time_ = base_time;
    return duration;
  }

  /// The pause was at or before `running_time`.
  void add_pause(Duration running_time, Duration duration) {
    if (pauses_.size() == kMaxPauseCount) {
      pauses_.pop_front();
    }
    pauses_.push_back({running_time, duration});
  }

  [[nodiscard]] Duration get_paused_duration_since(Duration running_time) const {
    Duration sum{};
    for (const Pause& pause : pauses_) {
      sum += pause.running_time >= running_time ? pause.duration : Duration::zero();
    }
    return sum;
  }

 private:
  static constexpr std::size_t kMaxPauseCount = 64;

  struct Pause {
    Duration running_time{};
    Duration duration{};
  };

  std::optional<Duration> base_time_;
  std::deque<Pause> pauses_;
};

}  // namespace mpdgram::gstreamer
