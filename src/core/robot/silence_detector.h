#pragma once

#include <algorithm>
#include <utility>

#include "core/endpoint/session.h"

namespace mpdgram::robot {

/// Notices when a gateway's answer is overdue on all paths. The timeout follows the longest of the
/// recent waits for an answer, so it adapts to the paths, their jitter and the rate of feedback.
class SilenceDetector {
 public:
  /// Call it after every input to `session`.
  void observe_session(TimePoint now, const endpoint::Session& session) {
    const TimePoint receive_time = session.get_connection().get_last_receive_time();
    if (receive_time > silence_start_) {
      // An outage counts as no more than the timeout, and so lengthens it by only kMargin.
      const Duration wait = std::min(receive_time - silence_start_, get_timeout());
      longest_wait_ = std::max(wait, longest_wait_ - (longest_wait_ - wait) / kDecayDivisor);
    }
    longest_wait_ = std::max(longest_wait_, session.get_connection().get_rtt_range().min);
    silence_start_ = session.get_silence_start();
    const std::size_t path_count = session.get_connection().count_responsive_paths(now);
    if (std::exchange(receive_time_, receive_time) != receive_time) {
      responsive_path_count_ = path_count;
    }
    // The only unanswered packet may be on a slow path, and not be overdue there.
    has_timed_out_ = silence_start_ != kNever && now >= silence_start_ + get_timeout();
    is_silent_ = has_timed_out_ && (path_count == 0 || path_count < responsive_path_count_);
  }

  /// Returns since when the robot has waited for an answer, or kNever.
  [[nodiscard]] TimePoint get_silence_start() const { return silence_start_; }
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return silence_start_ == kNever || has_timed_out_ ? kNever : silence_start_ + get_timeout();
  }

 private:
  static constexpr Duration kMargin = std::chrono::milliseconds{15};
  static constexpr int kDecayDivisor = 16;

  [[nodiscard]] Duration get_timeout() const { return longest_wait_ + kMargin; }

  TimePoint silence_start_ = kNever;
  Duration longest_wait_{};
  /// The latest packet's arrival, and how many paths were responsive then.
  TimePoint receive_time_;
  std::size_t responsive_path_count_ = 0;
  bool has_timed_out_ = false;
  bool is_silent_ = false;
};

}  // namespace mpdgram::robot
