#pragma once

#include <map>
#include <optional>

#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Decides which process an operator takes over, among all that answer to the robot's name.
///
/// It selects the first instance, and another one when that is silent. While a takeover is bound to
/// the selection, the successor must be of the same installation, and so a restart of the robot.
class RobotSelector {
 public:
  /// Records a `status` that was sent at or after `send_time`. Returns true if that makes its
  /// sender the selected instance. `is_own_lease_id` is true if it names the operator's lease ID.
  bool record_status(TimePoint now, TimePoint send_time, const LeaseStatus& status, bool is_bound,
                     bool is_own_lease_id = false);

  /// Notes that a gateway no longer admits the selected instance under the robot's name.
  void record_revocation() { is_revoked_ = true; }

  [[nodiscard]] std::optional<InstanceId> get_selected_instance() const { return selected_; }
  /// Returns true if there is recent proof that two instances are running.
  [[nodiscard]] bool has_duplicate(TimePoint now) const { return now < duplicate_expiry_; }
  /// Returns true if `instance` has run at the same time as the selected one.
  [[nodiscard]] bool is_duplicate(InstanceId instance) const {
    return instances_.contains(instance) && instances_.at(instance).is_duplicate;
  }
  /// Returns true if another instance has answered about as recently as the selected one.
  [[nodiscard]] bool is_ambiguous() const;
  /// Returns true if the selected instance is silent, and another robot answers. That must never
  /// have run beside it, unless the selected one was revoked.
  [[nodiscard]] bool is_replaced() const;

 private:
  struct Instance {
    InstallationId installation{};
    TimePoint first_arrival_time;
    TimePoint last_send_time;
    bool is_duplicate = false;  ///< It has run at the same time as the selected instance.
  };

  [[nodiscard]] bool may_select(const Instance& candidate, bool is_bound,
                                bool is_own_lease_id) const;

  std::map<InstanceId, Instance> instances_;
  std::optional<InstanceId> selected_;
  bool is_revoked_ = false;  ///< No status of the selected instance has followed.
  TimePoint duplicate_expiry_ = TimePoint::min();
};

}  // namespace mpdgram::takeover
