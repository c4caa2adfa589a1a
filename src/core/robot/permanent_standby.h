#pragma once

#include "core/endpoint/session_table.h"
#include "core/robot/failover_evidence.h"

namespace mpdgram::robot {

/// The standby session that a driven robot keeps at a second gateway, so that a failover needs no
/// handshake. While the robot's own gateway is silent, it collects FailoverEvidence with probes.
class PermanentStandby {
 public:
  explicit PermanentStandby(endpoint::SessionTable& sessions);

  void adopt_session(TimePoint now, ConnectionId id);
  /// Returns the session, for which the caller is responsible from now on.
  [[nodiscard]] std::optional<ConnectionId> release_session();
  void abort_session(TimePoint now);
  [[nodiscard]] std::optional<ConnectionId> get_id() const { return id_; }
  /// Returns null if there is no session, or if it has ended.
  [[nodiscard]] const endpoint::Session* find_session() const {
    return id_ ? sessions_.find_session(*id_) : nullptr;
  }

  /// Call it after every input to a session. `is_alarmed` tells whether the robot's own gateway is
  /// silent. Returns the standby's gateway if that has failed or drains, which ends the session.
  [[nodiscard]] std::optional<PeerId> update_state(TimePoint now, bool is_alarmed);
  /// Returns true if it began a round of FailoverEvidence.
  bool handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return std::min(round_time_, expiry_time_); }

  [[nodiscard]] const FailoverEvidence& get_evidence() const { return evidence_; }
  /// Returns true while the rounds of an alarm are answered, or their answers are not yet due.
  [[nodiscard]] bool is_collecting() const { return evidence_.has_answer(); }
  /// Returns true if the standby's gateway has answered one of those rounds.
  [[nodiscard]] bool is_answering() const {
    return is_collecting() && acknowledged_send_time_ >= evidence_.get_first_answer_time();
  }

 private:
  void collect_evidence(TimePoint now, const endpoint::Session& session, bool is_new_alarm);
  void discard_evidence();

  endpoint::SessionTable& sessions_;
  std::optional<ConnectionId> id_;
  PeerId gateway_{};
  bool is_alarmed_ = false;
  bool is_alarm_repeated_ = false;
  TimePoint alarm_time_ = kDistantPast;
  TimePoint alarm_end_time_ = kDistantPast;
  TimePoint loss_alarm_time_ = kDistantPast;  ///< The end of the latest alarm that was no jitter.
  TimePoint acknowledged_send_time_ = kDistantPast;
  FailoverEvidence evidence_;
  TimePoint round_time_ = kNever;
  /// Without a further answer, the evidence ends then. Without an alarm, the session does.
  TimePoint expiry_time_ = kNever;
};

}  // namespace mpdgram::robot
