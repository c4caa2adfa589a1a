#pragma once

#include <algorithm>
#include <utility>

#include "core/endpoint/session.h"

namespace mpdgram::robot {

/// Notices when a gateway's answer is overdue and none has come on any other path. The margin
/// follows the latest of the recent answers, so it adapts to the jitter of the paths.
class SilenceDetector {
 public:
  /// How eagerly a silence is reported, which depends on the cost of a false alarm.
  struct Sensitivity {
    Duration margin{};       ///< Beyond the due time and the recent lateness.
    Duration min_silence{};  ///< Since the latest answer.
  };

  /// Call it after every input to `session`.
  void observe_session(TimePoint now, const endpoint::Session& session, Sensitivity sensitivity) {
    const TimePoint answer_time = session.get_connection().get_last_answer_time();
    const SequenceNumber sequence =
        session.get_connection().get_transfer().get_next_send_sequence();
    if (std::exchange(answer_time_, answer_time) != answer_time) {
      const Duration lateness =
          answer_time > due_time_ ? std::min(answer_time - due_time_, kMaxLateness) : Duration{};
      lateness_ = std::max(lateness, lateness_ - (lateness_ - lateness) / kDecayDivisor);
      is_silent_ = false;
      answered_sequence_ = sequence;
    }
    unanswered_count_ = sequence - answered_sequence_;
    if (is_silent_) {
      return;
    }
    due_time_ = session.get_answer_due_time();
    alarm_time_ = due_time_ == kNever ? kNever
                                      : std::max(due_time_ + lateness_ + sensitivity.margin,
                                                 answer_time + sensitivity.min_silence);
    is_silent_ = now >= alarm_time_;
  }

  /// Returns when the first missing answer should have arrived, or kNever.
  [[nodiscard]] TimePoint get_due_time() const { return due_time_; }
  /// Returns how late the latest of the recent answers were. It is long on lossy paths.
  [[nodiscard]] Duration get_lateness() const { return lateness_; }
  /// Returns how many datagrams were sent since the latest answer.
  [[nodiscard]] std::uint64_t get_unanswered_count() const { return unanswered_count_; }
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  [[nodiscard]] TimePoint get_next_timeout() const { return is_silent_ ? kNever : alarm_time_; }

 private:
  /// An outage counts as no more than this.
  static constexpr Duration kMaxLateness = std::chrono::milliseconds{80};
  static constexpr int kDecayDivisor = 16;

  TimePoint answer_time_;
  TimePoint due_time_ = kNever;
  TimePoint alarm_time_ = kNever;
  Duration lateness_{};
  SequenceNumber answered_sequence_ = 0;
  std::uint64_t unanswered_count_ = 0;
  bool is_silent_ = false;
};

}  // namespace mpdgram::robot
