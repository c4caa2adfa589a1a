#pragma once

#include "core/robot/gateway_search.h"
#include "core/robot/silence_detector.h"

namespace mpdgram::robot {

/// Decides whether a robot should leave the gateway of one session, and when.
/// docs/internals/failover.md describes the rules.
class MovePolicy {
 public:
  /// `connect_time` is when the session became the robot's current one.
  explicit MovePolicy(TimePoint connect_time) : connect_time_(connect_time) {}

  void handle_move_request(TimePoint now, const wire::MoveRequest& request);
  void handle_path_change(TimePoint now) { path_change_time_ = now; }
  /// Returns why the robot needs another gateway. Call it after every input to `session`.
  /// `is_busy` postpones a drain and declines a migration offer.
  [[nodiscard]] SearchCause update_cause(TimePoint now, const endpoint::Session& session,
                                         bool is_busy);

  /// Returns when the silent gateway of `session` counts as failed, or kNever. `evidence` is from a
  /// search that began at `search_time`.
  [[nodiscard]] TimePoint get_failure_time(const endpoint::Session& session,
                                           const FailoverEvidence& evidence,
                                           TimePoint search_time) const;
  /// Returns true if the gateway should be probed, so that its failure is noticed in time.
  [[nodiscard]] bool is_probe_due(TimePoint now) const { return now >= probe_time_; }
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  [[nodiscard]] const std::optional<wire::MoveRequest>& get_migration_offer() const {
    return migration_offer_;
  }
  [[nodiscard]] TimePoint get_connect_time() const { return connect_time_; }
  /// Returns when update_cause or is_probe_due may have another result without any input.
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  TimePoint connect_time_;
  TimePoint path_change_time_ = TimePoint::min();
  TimePoint probe_time_ = kNever;
  SilenceDetector silence_;
  bool is_draining_ = false;
  /// A request to move that the robot need not follow.
  std::optional<wire::MoveRequest> migration_offer_;
  TimePoint migration_offer_expiry_time_;
};

}  // namespace mpdgram::robot
