#pragma once

#include <optional>
#include <string>

#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// The exclusive right to command a robot. The robot holds the only authoritative copy and
/// evaluates it on its own clock, so exclusion needs no agreement between gateways.
class Lease {
 public:
  Lease(const RobotIdentity& identity, Duration duration)
      : identity_(identity), duration_(duration) {}

  /// Applies `request`, which the operator sent at or after `send_time`. The lease runs from
  /// `send_time`, so a delayed request cannot prolong it. A supervisor preempts any holder that is
  /// not a supervisor.
  void handle_request(TimePoint now, TimePoint send_time, const LeaseRequest& request);
  /// Returns true, and counts `command`, if its session holds the lease and no later command has
  /// arrived on a connection before that with `epoch`.
  [[nodiscard]] bool admit_command(TimePoint now, Epoch epoch, const Command& command);

  /// The name in the result is valid until the next call of handle_request.
  [[nodiscard]] LeaseStatus get_status(TimePoint now) const;
  [[nodiscard]] bool is_held(TimePoint now) const { return now < grant_.expiry; }
  [[nodiscard]] bool is_held_by(TimePoint now, const LeaseRequest& request) const {
    return is_held(now) && request.session == grant_.session &&
           request.name == grant_.operator_name;
  }

 private:
  struct Grant {
    SessionId session{};
    std::string operator_name;
    bool is_supervisor = false;
    TimePoint expiry = TimePoint::min();
    /// The session's commands that have arrived, or that preceded this grant.
    std::uint64_t command_count = 0;
    std::uint64_t missed_command_count = 0;
    Epoch epoch = 0;  ///< Of the latest command.
    std::uint64_t min_command_number = 0;
    std::uint64_t max_command_number = 0;
  };

  RobotIdentity identity_;
  Duration duration_;
  Grant grant_;
  /// A request that another gateway delayed past the release must not renew this session's lease.
  std::optional<SessionId> released_session_;
};

}  // namespace mpdgram::takeover
