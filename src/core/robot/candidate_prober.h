#pragma once

#include <optional>

#include "core/robot/failover_evidence.h"

namespace mpdgram::robot {

/// Schedules the rounds of FailoverEvidence during one handshake. A train that follows the Request
/// at once saves a round trip. If there is none, or if its answers do not suffice, a train follows
/// the gateway's answers.
class CandidateProber {
 public:
  /// Starts a train at `now`. Without an answer, the rounds end at `timeout`.
  void start_early(TimePoint now, TimePoint timeout) {
    round_time_ = now;
    early_timeout_ = timeout;
    evidence_.start_train(kEarlyTrainLength);
  }

  /// `round` is 0 for a Response.
  void handle_answer(TimePoint now, PathId path_id, unsigned round, TimePoint send_time) {
    evidence_.set_answer_time(path_id, now);
    evidence_.add_answer(now, round, send_time);
    if (evidence_.get_decisive_send_time() != kNever) {
      train_time_ = kNever;
    } else if (!has_sent_train_) {
      train_time_ = now + (round_time_ == kNever ? Duration{} : kEarlyAnswerTimeout);
    }
  }

  /// Returns the number of the round to send now, if one is due.
  [[nodiscard]] std::optional<unsigned> poll_round(TimePoint now) {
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
    return evidence_.get_round_count();
  }

  [[nodiscard]] TimePoint get_next_timeout() const { return std::min(round_time_, train_time_); }
  [[nodiscard]] const FailoverEvidence& get_evidence() const { return evidence_; }

 private:
  static constexpr FailoverEvidence::Schedule kSchedule{
      .required_round_count = 12,
      .train_length = 14,
      .train_interval = std::chrono::microseconds{1500}};
  /// A gateway answers no probe while the Request waits in its queue, so this train is longer.
  static constexpr unsigned kEarlyTrainLength = 22;
  /// After this time without an answer, the early train has brought all that it will.
  static constexpr Duration kEarlyAnswerTimeout = std::chrono::milliseconds{8};

  FailoverEvidence evidence_{kSchedule};
  TimePoint round_time_ = kNever;
  TimePoint train_time_ = kNever;  ///< When the train that follows the answers starts.
  TimePoint early_timeout_;
  bool has_sent_train_ = false;
};

}  // namespace mpdgram::robot
