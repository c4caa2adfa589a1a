#include "takeover/lease_view.h"

#include <utility>

namespace mpdgram::takeover {

bool LeaseView::apply_status(TimePoint send_time, const LeaseStatus& status) {
  const std::string_view holder_name = status.is_held() ? status.operator_name : "";
  const SessionId session = status.is_held() ? status.session : SessionId{};
  const bool is_supervisor = status.is_held() && status.is_supervisor;
  const bool has_changed = is_change(status);
  if (has_changed && send_time >= expiry_) {
    log_holder("expired", "lost the lease, which expired");
  } else if (has_changed && is_supervisor) {
    log_holder("preempted", "lost the lease to a supervisor");
  } else if (has_changed) {
    log_holder("released", "released the lease");
  }
  holder_name_ = holder_name;
  session_ = session;
  is_supervisor_ = is_supervisor;
  expiry_ = send_time + status.remaining_time;
  if (has_changed) {
    log_holder("acquired", "acquired the lease");
    handle_change_({holder_name_});
  }
  return has_changed;
}

bool LeaseView::expire_lease(TimePoint now, bool is_robot_reachable) {
  if (now < expiry_ || holder_name_.empty()) {
    return false;
  }
  if (is_robot_reachable) {
    return apply_status(now, {});
  }
  host_.log_message(LogLevel::info, "{}: is silent, so the lease of {} no longer applies here",
                    robot_name_, holder_name_);
  forget_lease();
  return true;
}

void LeaseView::forget_lease() {
  if (!std::exchange(holder_name_, {}).empty()) {
    apply_status(expiry_, {});
  }
}

void LeaseView::log_holder(std::string detail, std::string_view action) const {
  if (!holder_name_.empty()) {
    host_.log_message(LogLevel::info, "{}: {} {} {}", robot_name_,
                      is_supervisor_ ? "supervisor" : "operator", holder_name_, action);
    handle_record_(
        {.kind = EventKind::lease, .subject = holder_name_, .detail = std::move(detail)});
  }
}

}  // namespace mpdgram::takeover
