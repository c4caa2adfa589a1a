#pragma once

#include <functional>
#include <string>

#include "base/log_record.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

using LeaseHandler = std::function<void(const LeaseChange&)>;
/// Stores a record in an endpoint's log.
using RecordHandler = std::function<void(const EventRecord&)>;

/// Follows the holder of one robot's lease through the robot's statuses. It logs each change, and
/// passes it to a handler.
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
  /// ended or has passed to another session.
  bool apply_status(TimePoint send_time, const LeaseStatus& status);
  /// Returns true if this call ends the view. The lease of a robot that is not reachable may
  /// continue at another gateway, so its expiry is not logged.
  bool expire_lease(TimePoint now, bool is_robot_reachable = true);
  /// Ends the view of a lease that may continue elsewhere.
  void forget_lease();
  /// Logs the expiry of a lease, which need not be the one in view.
  void log_expiry(const std::string& holder_name, bool is_supervisor) const;

  /// Returns what apply_status would.
  [[nodiscard]] bool is_change(const LeaseStatus& status) const {
    return status.is_held() ? status.operator_name != holder_name_ || status.session != session_
                            : !holder_name_.empty() || session_ != SessionId{};
  }
  [[nodiscard]] const std::string& get_robot_name() const { return robot_name_; }
  /// Returns an empty string if nobody holds the lease.
  [[nodiscard]] const std::string& get_holder_name() const { return holder_name_; }
  [[nodiscard]] bool is_held_by(SessionId session) const {
    return !holder_name_.empty() && session == session_;
  }
  [[nodiscard]] bool is_held_by_supervisor() const { return is_supervisor_; }

 private:
  /// Returns true if the lease that `status` ends has run out.
  [[nodiscard]] bool has_expired(TimePoint send_time, const LeaseStatus& status) const;
  /// `detail` is for the stored record, and `action` for the message.
  void log_change(const std::string& holder_name, bool is_supervisor, std::string detail,
                  std::string_view action) const;
  void log_holder(std::string detail, std::string_view action) const {
    log_change(holder_name_, is_supervisor_, std::move(detail), action);
  }

  Host& host_;
  std::string robot_name_;
  LeaseHandler handle_change_;
  RecordHandler handle_record_;
  std::string holder_name_;
  SessionId session_{};
  bool is_supervisor_ = false;
  TimePoint expiry_;
};

}  // namespace mpdgram::takeover
