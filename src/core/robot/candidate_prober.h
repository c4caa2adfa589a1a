#pragma once

#include <bitset>
#include <optional>

#include "core/robot/failover_evidence.h"

namespace mpdgram::robot {

/// Schedules the rounds of FailoverEvidence during one handshake. A train that follows the Request
/// at once saves a round trip. If there is none, or if its answers do not suffice, a train follows
/// the gateway's answers.
///
/// All robots of a failed gateway probe the survivors at once. So in a train, the candidate gets a
/// probe only in every third round. Its answer counts for more, because the silent gateway has
/// meanwhile left three probes unanswered.
class CandidateProber {
 public:
  struct Round {
    unsigned number = 0;
    bool includes_candidate = true;
  };

  /// Starts a train at `now`. Without an answer, the rounds end at `timeout`.
  void start_early(TimePoint now, TimePoint timeout) {
    round_time_ = now;
    early_timeout_ = timeout;
    evidence_.start_train(kEarlyTrainLength);
  }

  /// `round` is 0 for a Response.
  void handle_answer(TimePoint now, PathId path_id, unsigned round, TimePoint send_time) {
    evidence_.set_answer_time(path_id, now);
    evidence_.add_answer(
        now, round, send_time,
        round < train_rounds_.size() && train_rounds_[round] ? kTrainAnswerWeight : kAnswerWeight);
    if (evidence_.get_decisive_send_time() != kNever) {
      train_time_ = kNever;
    } else if (!has_sent_train_) {
      train_time_ = now + (round_time_ == kNever ? Duration{} : kEarlyAnswerTimeout);
    }
  }

  /// Returns the round to send now, if one is due.
  [[nodiscard]] std::optional<Round> poll_round(TimePoint now) {
    if (now < get_next_timeout()) {
      return std::nullopt;
    }
    if (now >= train_time_) {
      train_time_ = kNever;
      has_sent_train_ = true;
      evidence_.start_train(kSchedule.train_length);
    }
    round_time_ = now + evidence_.start_round();
    if (!evidence_.has_answer() && round_time_ > early_timeout_) {
      round_time_ = kNever;
    }
    const unsigned number = evidence_.get_round_count();
    const auto remaining_count = evidence_.count_remaining_train_rounds();
    if (remaining_count && number < train_rounds_.size()) {
      train_rounds_.set(number);
    }
    return Round{number, remaining_count.value_or(0) % kTrainStride == 0};
  }

  [[nodiscard]] TimePoint get_next_timeout() const { return std::min(round_time_, train_time_); }
  [[nodiscard]] const FailoverEvidence& get_evidence() const { return evidence_; }

 private:
  static constexpr unsigned kTrainStride = 3;
  /// Five answers in a train suffice, or twelve others.
  static constexpr unsigned kTrainAnswerWeight = 5;
  static constexpr unsigned kAnswerWeight = 2;
  static constexpr FailoverEvidence::Schedule kSchedule{
      .required_round_count = 12 * kAnswerWeight,
      .train_length = 16,
      .train_interval = std::chrono::microseconds{1250},
      .early_answer_limit = {.events_per_second = 320, .burst_size = 2}};
  /// A gateway answers no probe while the Request waits in its queue, so this train is longer.
  static constexpr unsigned kEarlyTrainLength = 25;
  /// After this time without an answer, the early train has brought all that it will.
  static constexpr Duration kEarlyAnswerTimeout = std::chrono::milliseconds{11};

  FailoverEvidence evidence_{kSchedule};
  std::bitset<128> train_rounds_;  ///< By number.
  TimePoint round_time_ = kNever;
  TimePoint train_time_ = kNever;  ///< When the train that follows the answers starts.
  TimePoint early_timeout_;
  bool has_sent_train_ = false;
};

}  // namespace mpdgram::robot
