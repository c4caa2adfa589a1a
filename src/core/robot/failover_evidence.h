#pragma once

#include <algorithm>

#include "mpdgram/clock.h"

namespace mpdgram::robot {

/// Distinguishes a failed gateway from a failed network. Once a candidate gateway has answered, the
/// robot probes it and the silent gateway together, in rounds. On any network that treats them
/// alike, the candidate is unlikely to answer kRequiredRoundCount rounds before the silent gateway
/// answers one (journal/failover-rule.md).
class FailoverEvidence {
 public:
  static constexpr unsigned kRequiredRoundCount = 12;
  /// The first rounds form a train, which has two more than the required ones in case of loss.
  static constexpr Duration kTrainInterval = std::chrono::milliseconds{2};
  static constexpr unsigned kTrainLength = kRequiredRoundCount + 2;
  static constexpr Duration kRoundInterval = std::chrono::milliseconds{20};
  /// A longer time without an answer shows that coverage is intermittent, and restarts the count.
  static constexpr Duration kMaxAnswerInterval = std::chrono::milliseconds{150};

  /// Counts a round that is sent after the first answer, and returns the time until the next one.
  [[nodiscard]] Duration start_round() {
    return ++sent_round_count_ < kTrainLength ? kTrainInterval : kRoundInterval;
  }

  /// Records the candidate's answer to `round`, which was sent at `send_time`.
  void add_answer(TimePoint now, unsigned round, TimePoint send_time) {
    if (!has_answer() || send_time > latest_answer_time_ + kMaxAnswerInterval) {
      first_answer_time_ = now;
      answered_round_count_ = 0;
    } else if (send_time >= first_answer_time_ && round > latest_round_ &&
               ++answered_round_count_ == kRequiredRoundCount) {
      decisive_send_time_ = send_time;
    }
    latest_round_ = std::max(latest_round_, round);
    latest_answer_time_ = now;
  }

  [[nodiscard]] bool has_answer() const { return first_answer_time_ != kNever; }
  /// Returns since when the candidate has answered without interruption.
  [[nodiscard]] TimePoint get_first_answer_time() const { return first_answer_time_; }
  /// Returns when the last of the required rounds was sent, or kNever until all are answered.
  [[nodiscard]] TimePoint get_decisive_send_time() const {
    return answered_round_count_ >= kRequiredRoundCount ? decisive_send_time_ : kNever;
  }

 private:
  TimePoint first_answer_time_ = kNever;
  TimePoint latest_answer_time_;
  TimePoint decisive_send_time_;
  unsigned latest_round_ = 0;
  unsigned sent_round_count_ = 0;
  unsigned answered_round_count_ = 0;
};

}  // namespace mpdgram::robot
