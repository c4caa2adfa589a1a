#pragma once

#include <optional>
#include <string>

#include "daemon/takeover/control_message.h"

namespace mpdgram::daemon {

/// The exclusive right to command a robot. The robot holds the only authoritative copy and judges
/// it on its own clock, so exclusion needs no agreement between gateways.
class Lease {
 public:
  explicit Lease(Duration duration) : duration_(duration) {}

  /// Applies `request`, which the operator sent at or after `send_time`. The lease runs from
  /// `send_time`, so a delayed request cannot prolong it.
  void handle_request(TimePoint now, TimePoint send_time, const LeaseRequest& request);

  /// The name in the result is valid until the next call of handle_request.
  [[nodiscard]] LeaseStatus get_status(TimePoint now) const;
  [[nodiscard]] bool is_held(TimePoint now) const { return now < expiry_; }
  [[nodiscard]] bool is_held_by(TimePoint now, SessionId session) const {
    return is_held(now) && session == session_;
  }

 private:
  Duration duration_;
  SessionId session_{};
  std::string operator_name_;
  TimePoint expiry_ = TimePoint::min();
  /// A request that another gateway delayed past the release must not renew this session's lease.
  std::optional<SessionId> released_session_;
};

}  // namespace mpdgram::daemon
