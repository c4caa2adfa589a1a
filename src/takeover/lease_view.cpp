#include "takeover/lease_view.h"

#include <utility>

namespace mpdgram::takeover {
namespace {

/// A status's send time is a lower bound, and its remaining time is rounded up, so the status that
/// follows an expiry can seem to precede it. A holder that renews has most of its lease left.
constexpr Duration kExpiryTolerance = std::chrono::milliseconds{150};

}  // namespace

bool LeaseView::apply_status(TimePoint send_time, const LeaseStatus& status) {
  const std::string_view holder_name = status.is_held() ? status.operator_name : "";
  const SessionId session = status.is_held() ? status.session : SessionId{};
  const bool is_supervisor = status.is_held() && status.is_supervisor;
  const bool has_changed = is_change(status);
  if (has_changed && has_expired(send_time, status)) {
    log_expiry(holder_name_, is_supervisor_);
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

void LeaseView::log_expiry(const std::string& holder_name, bool is_supervisor) const {
  log_change(holder_name, is_supervisor, "expired", "lost the lease, which expired");
}

bool LeaseView::has_expired(TimePoint send_time, const LeaseStatus& status) const {
  if (send_time >= expiry_) {
    return true;
  }
  if (!status.is_held() && session_ != SessionId{}) {
    return status.session == session_;  // A release clears the session.
  }
  const bool is_preempted = status.is_held() && status.is_supervisor;
  return !is_preempted && send_time + kExpiryTolerance >= expiry_;
}

void LeaseView::log_change(const std::string& holder_name, bool is_supervisor, std::string detail,
                           std::string_view action) const {
  if (!holder_name.empty()) {
    host_.log_message(LogLevel::info, "{}: {} {} {}", robot_name_,
                      is_supervisor ? "supervisor" : "operator", holder_name, action);
    handle_record_({.kind = EventKind::lease, .subject = holder_name, .detail = std::move(detail)});
  }
}

}  // namespace mpdgram::takeover
