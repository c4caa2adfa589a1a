#pragma once

#include "core/robot/gateway_search.h"
#include "core/robot/silence_detector.h"

namespace mpdgram::robot {

/// Decides whether a robot should leave the gateway of one session, and when.
/// docs/internals/failover.md describes the rules.
class MovePolicy {
 public:
  /// `connect_time` is when the session became the robot's current one. `is_failover` tells whether
  /// it replaced that of a silent gateway.
  explicit MovePolicy(TimePoint connect_time, bool is_failover = false)
      : connect_time_(connect_time), is_failover_(is_failover) {}

  /// What the robot does besides using the session.
  struct Circumstances {
    bool is_busy = false;  ///< Postpones a drain and declines a migration offer.
    bool has_permanent_standby = false;
  };

  void handle_move_request(TimePoint now, const wire::MoveRequest& request);
  /// Makes a migration offer to `gateway`, which DelayMonitor has found to be faster.
  void handle_faster_gateway(TimePoint now, PeerId gateway);
  /// While `notice` has a failing service, the robot makes migration offers, with a backoff.
  void handle_service_notice(TimePoint now, wire::ServiceNotice notice, RandomSource& random);
  void handle_declined_offer() { migration_offer_.reset(); }
  void handle_path_change(TimePoint now, PathId path_id);
  /// Returns why the robot needs another gateway. Call it after every input to `session`.
  [[nodiscard]] SearchCause update_cause(TimePoint now, const endpoint::Session& session,
                                         Circumstances circumstances);

  /// Returns when the silent gateway of `session` counts as failed, or kNever. `evidence` is from a
  /// search that began at `search_time`.
  [[nodiscard]] TimePoint get_failure_time(const endpoint::Session& session,
                                           const FailoverEvidence& evidence,
                                           TimePoint search_time) const;
  /// Returns true if the evidence should overlap the handshake. That makes a false alarm cost many
  /// probes, so it is only for a likely failure, at a gateway that is not known to be overloaded,
  /// and on paths whose two round trips outlast the tolerance for a stall.
  [[nodiscard]] bool admit_early_probes(TimePoint now, const endpoint::Session& session);
  [[nodiscard]] bool is_draining() const { return drain_time_ != kNever; }
  /// Returns when the gateway first asked the robot to leave for good, or kNever.
  [[nodiscard]] TimePoint get_drain_time() const { return drain_time_; }
  [[nodiscard]] bool is_leaving_for_loss() const {
    return migration_offer_ && migration_offer_->cause == wire::MoveCause::loss;
  }
  [[nodiscard]] bool is_leaving_faulty_gateway() const {
    return failing_services_ != 0 || is_leaving_for_loss();
  }
  [[nodiscard]] bool is_moving_nearer() const {
    return migration_offer_ && migration_offer_->cause == wire::MoveCause::distance;
  }
  [[nodiscard]] const std::optional<wire::MoveRequest>& get_migration_offer() const {
    return migration_offer_;
  }
  [[nodiscard]] std::optional<PeerId> get_offer_target() const { return offer_target_; }
  [[nodiscard]] TimePoint get_connect_time() const { return connect_time_; }
  /// Returns when update_cause may have another result without any input.
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  /// Does nothing while there is another migration offer.
  void start_offer(TimePoint now, const wire::MoveRequest& request,
                   std::optional<PeerId> target = std::nullopt);
  /// Returns until when the silence may be a stall.
  [[nodiscard]] TimePoint get_tolerance_end(const endpoint::Session& session) const;
  /// Returns by when the silent gateway has had a subflow on a path that gave `evidence`.
  [[nodiscard]] TimePoint get_rejoin_end(const FailoverEvidence& evidence) const;

  TimePoint connect_time_;
  bool is_failover_;
  connection::PathTimes path_change_times_;  ///< Only recent ones.
  SilenceDetector silence_;
  RateLimiter early_probes_;
  TimePoint drain_time_ = kNever;
  /// A request to move that the robot need not follow.
  std::optional<wire::MoveRequest> migration_offer_;
  TimePoint migration_offer_expiry_time_;
  std::optional<PeerId> offer_target_;  ///< Of the latest migration offer, if it has only one.
  TimePoint congestion_check_time_ = kDistantPast;
  TimePoint congestion_end_time_ = kDistantPast;
  TimePoint common_queue_end_time_ = kDistantPast;
  wire::ServiceSet failing_services_ = 0;
  TimePoint fault_offer_time_ = kNever;
  TimePoint fault_time_;  ///< When `failing_services_` last gained a member.
};

}  // namespace mpdgram::robot
