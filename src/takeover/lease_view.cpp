#include "takeover/lease_view.h"

#include <array>
#include <utility>

namespace mpdgram::takeover {

bool LeaseView::apply_status(TimePoint send_time, const LeaseStatus& status) {
  log_status(status);
  expiry_ = send_time + status.remaining_time;
  return set_holder(status);
}

bool LeaseView::set_holder(const LeaseStatus& status) {
  const bool has_changed = is_change(status);
  holder_name_ = status.is_held() ? status.operator_name : "";
  lease_id_ = status.is_held() ? status.lease_id : LeaseId{};
  is_supervisor_ = status.is_held() && status.is_supervisor;
  if (has_changed) {
    handle_change_({holder_name_});
  }
  return has_changed;
}

bool LeaseView::expire_lease(TimePoint now, bool is_robot_reachable) {
  if (now < expiry_ || holder_name_.empty()) {
    return false;
  }
  if (!is_robot_reachable) {
    host_.log_message(LogLevel::info, "{}: is silent, so the lease of {} no longer applies here",
                      robot_name_, holder_name_);
  }
  return set_holder({});
}

void LeaseView::forget_lease() {
  logged_holder_.reset();
  set_holder({});
}

void LeaseView::log_status(const LeaseStatus& status) {
  if (logged_holder_) {
    const LoggedHolder& holder = *logged_holder_;
    const bool is_same_instance = status.identity.instance == holder.instance;
    const bool is_same_holder =
        status.operator_name == holder.name && status.lease_id == holder.lease_id;
    // A status can be overtaken, and one that is not held here may still be held at the robot.
    if (is_same_instance && (status.end_count < holder.end_count ||
                             (status.end_count == holder.end_count && is_same_holder))) {
      return;
    }
    if (is_same_instance || !is_same_holder || !status.is_held()) {
      const bool is_next_end = is_same_instance && status.end_count == holder.end_count + 1;
      log_change(holder.name, holder.is_supervisor,
                 is_next_end ? status.end_reason : LeaseEndReason::unknown);
      logged_holder_.reset();
    }
  }
  if (!status.is_held()) {
    return;
  }
  const std::string name{status.operator_name};
  if (!logged_holder_) {
    log_change(name, status.is_supervisor, std::nullopt);
  }
  logged_holder_ = {name, status.lease_id, status.is_supervisor, status.identity.instance,
                    status.end_count};
}

void LeaseView::log_change(const std::string& holder_name, bool is_supervisor,
                           std::optional<LeaseEndReason> reason) const {
  // The detail of the stored record, and the action of the message.
  static constexpr std::array<std::pair<const char*, const char*>, 5> kTexts{
      {{"ended", "no longer holds the lease"},
       {"released", "released the lease"},
       {"expired", "lost the lease, which expired"},
       {"preempted", "lost the lease to a supervisor"},
       {"acquired", "acquired the lease"}}};
  const auto [detail, action] =
      reason ? kTexts.at(static_cast<std::size_t>(*reason)) : kTexts.back();
  if (!holder_name.empty()) {
    host_.log_message(LogLevel::info, "{}: {} {} {}", robot_name_,
                      is_supervisor ? "supervisor" : "operator", holder_name, action);
    handle_record_({.kind = EventKind::lease, .subject = holder_name, .detail = detail});
  }
}

}  // namespace mpdgram::takeover
