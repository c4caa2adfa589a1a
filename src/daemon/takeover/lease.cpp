#include "daemon/takeover/lease.h"

#include <algorithm>

namespace mpdgram::daemon {

void Lease::handle_request(TimePoint now, TimePoint send_time, const LeaseRequest& request) {
  const bool is_holder = is_held_by(now, request.session) && request.name == operator_name_;
  if (request.is_release) {
    if (is_holder) {
      released_session_ = session_;
      expiry_ = TimePoint::min();
    }
  } else if (is_holder) {
    expiry_ = std::max(expiry_, send_time + duration_);
  } else if (!is_held(now) && request.session != released_session_ && !request.name.empty()) {
    session_ = request.session;
    operator_name_ = request.name;
    expiry_ = send_time + duration_;
  }
}

LeaseStatus Lease::get_status(TimePoint now) const {
  if (!is_held(now)) {
    return {};
  }
  return {session_, std::chrono::ceil<std::chrono::milliseconds>(expiry_ - now), operator_name_};
}

}  // namespace mpdgram::daemon
