#pragma once

#include <algorithm>
#include <optional>

#include "base/rate_limiter.h"
#include "core/connection/connection.h"

namespace mpdgram::robot {

/// Distinguishes a failed gateway from a failed network. The robot probes a candidate gateway and
/// the silent one together, in rounds. On any network that treats them alike, the candidate is
/// unlikely to answer all required rounds before the silent gateway answers one
/// (journal/failover-rule.md).
class FailoverEvidence {
 public:
  struct Schedule {
    unsigned required_round_count = 0;
    /// The first rounds form a train, which has more than the required ones in case of loss.
    unsigned train_length = 0;
    Duration train_interval{};
    /// A round is early if it was sent before the first answer arrived. A modem that buffers
    /// through a gap releases such rounds together, and the silent gateway may answer them only
    /// once, and later. So their answers count at this rate, and never add to the other rounds.
    RateLimit early_answer_limit{.events_per_second = 800, .burst_size = 4};
  };
  /// Between the rounds after the train.
  static constexpr Duration kRoundInterval = std::chrono::milliseconds{20};
  /// A longer time without an answer shows that coverage is intermittent, and restarts the count.
  static constexpr Duration kMaxAnswerInterval = std::chrono::milliseconds{150};

  explicit FailoverEvidence(Schedule schedule) : schedule_(schedule) {}

  /// Counts a round, and returns the time until the next one.
  [[nodiscard]] Duration start_round() {
    return ++sent_round_count_ < train_end_ ? schedule_.train_interval : kRoundInterval;
  }
  /// Makes the next `length` rounds a train.
  void start_train(unsigned length) { train_end_ = sent_round_count_ + length; }
  /// Returns how many rounds of the current train follow the latest round, or nothing after it.
  [[nodiscard]] std::optional<unsigned> count_remaining_train_rounds() const {
    return sent_round_count_ <= train_end_ ? std::optional{train_end_ - sent_round_count_}
                                           : std::nullopt;
  }
  [[nodiscard]] unsigned get_round_count() const { return sent_round_count_; }

  /// Records the candidate's answer to `round`, which was sent at `send_time`. Round 0 never
  /// counts, and any other as `weight` rounds.
  void add_answer(TimePoint now, unsigned round, TimePoint send_time, unsigned weight = 1) {
    if (!has_answer() || send_time > latest_answer_time_ + kMaxAnswerInterval) {
      first_answer_time_ = now;
      first_send_time_ = send_time;
      decisive_send_time_ = kNever;
      early_answer_count_ = answer_count_ = 0;
    }
    const bool is_early = send_time < first_answer_time_;
    if (round > latest_round_ &&
        (!is_early || early_answers_.take_token(now, schedule_.early_answer_limit))) {
      unsigned& count = is_early ? early_answer_count_ : answer_count_;
      count += weight;
      if (count >= schedule_.required_round_count) {
        decisive_send_time_ = std::min(decisive_send_time_, send_time);
      }
    }
    latest_round_ = std::max(latest_round_, round);
    latest_answer_time_ = now;
  }

  /// Records that the candidate's latest answer on `path_id` arrived at `time`.
  void set_answer_time(PathId path_id, TimePoint time) { answer_times_[path_id] = time; }

  [[nodiscard]] const connection::PathTimes& get_answer_times() const { return answer_times_; }
  [[nodiscard]] bool has_answer() const { return first_answer_time_ != kNever; }
  /// Returns since when the candidate has answered without interruption.
  [[nodiscard]] TimePoint get_first_answer_time() const { return first_answer_time_; }
  /// Returns when the packet with that first answer was sent.
  [[nodiscard]] TimePoint get_first_send_time() const { return first_send_time_; }
  [[nodiscard]] TimePoint get_latest_answer_time() const { return latest_answer_time_; }
  /// Returns when the last of the required rounds was sent, or kNever until all are answered.
  [[nodiscard]] TimePoint get_decisive_send_time() const { return decisive_send_time_; }

 private:
  Schedule schedule_;
  TimePoint first_answer_time_ = kNever;
  TimePoint first_send_time_;
  TimePoint latest_answer_time_;
  TimePoint decisive_send_time_ = kNever;
  connection::PathTimes answer_times_;
  RateLimiter early_answers_;
  unsigned latest_round_ = 0;
  unsigned sent_round_count_ = 0;
  unsigned train_end_ = schedule_.train_length;
  unsigned early_answer_count_ = 0;
  unsigned answer_count_ = 0;
};

}  // namespace mpdgram::robot
