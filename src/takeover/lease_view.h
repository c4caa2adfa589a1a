#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/log_record.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

using LeaseHandler = std::function<void(const LeaseChange&)>;
/// Stores a record in an endpoint's log.
using RecordHandler = std::function<void(const EventRecord&)>;

/// Follows the holder of one robot's lease through the robot's statuses. It passes each change to a
/// handler, and logs only what the robot states.
class LeaseView {
 public:
  LeaseView(
      Host& host, std::string robot_name, LeaseHandler handle_change,
      RecordHandler handle_record = [](const EventRecord& /*record*/) {})
      : host_(host),
        robot_name_(std::move(robot_name)),
        handle_change_(std::move(handle_change)),
        handle_record_(std::move(handle_record)) {}

  /// Applies `status`, which the robot sent at or after `send_time`. Returns true if the lease has
  /// ended or has another ID.
  bool apply_status(TimePoint send_time, const LeaseStatus& status);
  /// Returns true if this call ends the view. The robot may have seen a later renewal, so the end
  /// is logged only with its next status.
  bool expire_lease(TimePoint now, bool is_robot_reachable = true);
  /// Ends the view of a lease that may continue elsewhere.
  void forget_lease();
  /// Logs the end of a lease, which need not be the one in view, or without `reason` its start.
  void log_change(const std::string& holder_name, bool is_supervisor,
                  std::optional<LeaseEndReason> reason) const;

  /// Returns what apply_status would.
  [[nodiscard]] bool is_change(const LeaseStatus& status) const {
    return status.is_held() ? status.operator_name != holder_name_ || status.lease_id != lease_id_
                            : !holder_name_.empty() || lease_id_ != LeaseId{};
  }
  [[nodiscard]] const std::string& get_robot_name() const { return robot_name_; }
  /// Returns an empty string if nobody holds the lease.
  [[nodiscard]] const std::string& get_holder_name() const { return holder_name_; }
  [[nodiscard]] bool is_held_by(LeaseId lease_id) const {
    return !holder_name_.empty() && lease_id == lease_id_;
  }
  /// Returns true until the robot states the end of the latest lease, or forget_lease is called.
  [[nodiscard]] bool awaits_end() const { return logged_holder_.has_value(); }
  [[nodiscard]] bool is_held_by_supervisor() const { return is_supervisor_; }

 private:
  /// A holder whose acquisition is logged, and whose end is not.
  struct LoggedHolder {
    std::string name;
    LeaseId lease_id{};
    bool is_supervisor = false;
    InstanceId instance{};
    std::uint32_t end_count = 0;  ///< Of `instance`, while it held the lease.
  };

  bool set_holder(const LeaseStatus& status);
  void log_status(const LeaseStatus& status);

  Host& host_;
  std::string robot_name_;
  LeaseHandler handle_change_;
  RecordHandler handle_record_;
  std::string holder_name_;
  LeaseId lease_id_{};
  bool is_supervisor_ = false;
  TimePoint expiry_;
  std::optional<LoggedHolder> logged_holder_;
};

}  // namespace mpdgram::takeover
