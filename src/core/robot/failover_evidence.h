#pragma once

#include <algorithm>

#include "mpdgram/clock.h"

namespace mpdgram::endpoint {

/// Distinguishes a failed gateway from a failed network. Once a candidate gateway has answered, the
/// robot probes it and the silent gateway together, in rounds. On any network that treats them
/// alike, the candidate is unlikely to answer kRequiredRoundCount rounds before the silent gateway
/// answers one (journal/failover-rule.md).
class FailoverEvidence {
 public:
  static constexpr Duration kRoundInterval = std::chrono::milliseconds{20};
  static constexpr unsigned kRequiredRoundCount = 10;
  /// A longer time without an answer shows that coverage is intermittent, and restarts the count.
  static constexpr Duration kMaxAnswerInterval = std::chrono::milliseconds{150};

  /// Records the candidate's answer to `round`, which was sent at `send_time`.
  void add_answer(TimePoint now, unsigned round, TimePoint send_time) {
    if (!has_answer() || send_time > latest_answer_time_ + kMaxAnswerInterval) {
      first_answer_time_ = now;
      round_count_ = 0;
    } else if (send_time >= first_answer_time_ && round > latest_round_) {
      ++round_count_;
    }
    latest_round_ = std::max(latest_round_, round);
    latest_answer_time_ = now;
  }

  [[nodiscard]] bool has_answer() const { return first_answer_time_ != kNever; }

  /// Returns true if a gateway that normally answers within `answer_timeout` has failed.
  [[nodiscard]] bool is_sufficient(Duration answer_timeout) const {
    return round_count_ >= kRequiredRoundCount &&
           latest_answer_time_ - first_answer_time_ >= answer_timeout;
  }

 private:
  TimePoint first_answer_time_ = kNever;
  TimePoint latest_answer_time_;
  unsigned latest_round_ = 0;
  unsigned round_count_ = 0;
};

}  // namespace mpdgram::endpoint
