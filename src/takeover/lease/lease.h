#pragma once

#include <optional>
#include <string>

#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// The latest lease. A robot's next process needs it to tell the holder that may
/// continue from one that was preempted.
struct StoredLease {
  LeaseId lease_id{};
  std::string operator_name;
  bool is_supervisor = false;
  TimePoint expiry = TimePoint::min();  ///< Rounded up, so that few renewals change it.
  bool is_held = true;                  ///< False once a process has recorded the expiry.
  friend bool operator==(const StoredLease&, const StoredLease&) = default;
};

/// The exclusive right to command a robot. The robot holds the only authoritative copy and
/// evaluates it on its own clock, so exclusion needs no agreement between gateways.
///
/// Only a request with the latest LeaseId can renew the lease, also after its expiry. Every other
/// one must acquire it by naming the current term, so no delayed request can undo a later one.
/// A supervisor may name any term since the latest supervisor's, because it would preempt the
/// others.
class Lease {
 public:
  Lease(const RobotIdentity& identity, Duration duration)
      : identity_(identity), duration_(duration) {}

  /// Continues with the lease of the robot's previous process.
  void restore_lease(TimePoint now, const StoredLease& stored);
  /// Returns nothing unless the lease can be renewed.
  [[nodiscard]] std::optional<StoredLease> get_stored_lease(TimePoint now) const;

  /// Applies `request`, which the operator sent at or after `send_time`. The lease runs from
  /// `send_time`, so a delayed request cannot prolong it. A supervisor preempts any holder that is
  /// not a supervisor. A release is a renewal while commands before it can still arrive.
  /// `settled_count` of the commands of `request.lease_id` were delivered or are in gaps.
  void handle_request(TimePoint now, TimePoint send_time, const LeaseRequest& request,
                      std::uint64_t settled_count = 0);
  /// Gives the latest holder time to renew a lease that expired while no request could arrive.
  void handle_reconnect(TimePoint now) { reconnect_time_ = now; }
  [[nodiscard]] bool admit_command(TimePoint now, const Command& command) const {
    return is_held(now) && command.lease_id == holder_.lease_id;
  }

  /// The name in the result is valid until the next call of handle_request.
  [[nodiscard]] LeaseStatus get_status(TimePoint now) const;
  [[nodiscard]] TimePoint get_reconnect_time() const { return reconnect_time_; }
  [[nodiscard]] bool is_renewable() const { return holder_.lease_id.has_value(); }
  [[nodiscard]] bool is_held(TimePoint now) const { return now < holder_.expiry; }
  [[nodiscard]] bool is_held_by_supervisor(TimePoint now) const {
    return is_held(now) && holder_.is_supervisor;
  }
  [[nodiscard]] bool is_held_by(TimePoint now, const LeaseRequest& request) const {
    return is_held(now) && is_from_holder(request);
  }

 private:
  struct Holder {
    std::optional<LeaseId> lease_id;  ///< Nothing after a release.
    std::string operator_name;
    bool is_supervisor = false;
    TimePoint expiry = TimePoint::min();
  };

  [[nodiscard]] bool is_from_holder(const LeaseRequest& request) const {
    return request.lease_id == holder_.lease_id && request.name == holder_.operator_name;
  }
  /// Counts the end of the lease, if `is_running_`.
  void record_end(LeaseEndReason reason);
  [[nodiscard]] bool may_acquire(TimePoint now, const LeaseRequest& request) const;

  RobotIdentity identity_;
  Duration duration_;
  Holder holder_;
  std::uint32_t term_ = 0;             ///< Counts the acquisitions in this process.
  std::uint32_t supervisor_term_ = 0;  ///< Of the latest acquisition by a supervisor.
  bool is_running_ = false;  ///< The lease was held after the latest request, and may have expired.
  std::uint32_t end_count_ = 0;
  LeaseEndReason end_reason_ = LeaseEndReason::unknown;
  TimePoint reconnect_time_ = TimePoint::min();
};

}  // namespace mpdgram::takeover
