#pragma once

#include <algorithm>

#include "core/endpoint/session.h"

namespace mpdgram::endpoint {

/// Notices when a gateway's answer is overdue on all paths. The timeout follows the longest of the
/// recent waits for an answer, so it adapts to the paths, their jitter and the rate of feedback.
class SilenceDetector {
 public:
  /// Call it after every input to `session`.
  void observe_session(const Session& session) {
    const TimePoint receive_time = session.get_connection().get_last_receive_time();
    if (receive_time > silence_start_) {
      // An outage counts as no more than the timeout, and so lengthens it by only kMargin.
      const Duration wait = std::min(receive_time - silence_start_, get_timeout());
      longest_wait_ = std::max(wait, longest_wait_ - (longest_wait_ - wait) / kDecayDivisor);
    }
    longest_wait_ = std::max(longest_wait_, session.get_connection().get_rtt_range().min);
    silence_start_ = session.get_silence_start();
  }

  /// Returns since when the robot has waited for an answer, or kNever.
  [[nodiscard]] TimePoint get_silence_start() const { return silence_start_; }
  [[nodiscard]] TimePoint get_overdue_time() const {
    return silence_start_ == kNever ? kNever : silence_start_ + get_timeout();
  }

 private:
  static constexpr Duration kMargin = std::chrono::milliseconds{15};
  static constexpr int kDecayDivisor = 16;

  [[nodiscard]] Duration get_timeout() const { return longest_wait_ + kMargin; }

  TimePoint silence_start_ = kNever;
  Duration longest_wait_{};
};

}  // namespace mpdgram::endpoint
