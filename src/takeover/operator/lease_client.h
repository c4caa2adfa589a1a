#pragma once

#include <string>
#include <string_view>

#include "takeover/lease_view.h"

namespace mpdgram::takeover {

/// An operator's side of one takeover's lease, from querying to finished.
///
/// However a takeover ends, it then repeats its release until the robot confirms the closure.
/// That may outlast the takeover, as the applications see it.
class LeaseClient {
 public:
  /// `view` and `failure` must outlive this object, which states in the latter why it has failed.
  LeaseClient(Host& host, LeaseId lease_id, const LeaseView& view, TimePoint acquire_deadline,
              std::string& failure)
      : host_(host),
        lease_id_(lease_id),
        view_(view),
        timeout_(acquire_deadline),
        failure_(failure) {}

  void start_acquiring() {
    phase_ = Phase::acquiring;
    awaits_closure_ = true;
  }
  /// Notes the robot's process for which the first command is meant.
  void start_commands(InstanceId instance) { instance_digest_ = get_instance_digest(instance); }
  /// Applies the robot's `status`, which it sent at or after `send_time`.
  void handle_status(TimePoint now, TimePoint send_time, const LeaseStatus& status);
  /// `blocking_reason` explains a lease that has not been acquired by the acquire deadline.
  void handle_tick(TimePoint now, std::string_view blocking_reason);
  /// No command can arrive after `command_deadline`.
  void release_lease(TimePoint now, TimePoint command_deadline);
  /// Ends the takeover, which must not have finished, because of `reason`.
  void fail_takeover(std::string_view reason);

  /// Call it on every tick, also once the takeover has finished.
  void expire_closure(TimePoint now);
  /// Ends the requests of a finished takeover, which can no longer reach its robot's process.
  void abandon_closure() { awaits_closure_ = awaits_closure_ && !is_finished(); }

  [[nodiscard]] LeaseAction get_action() const;
  /// Returns nothing while it only queries.
  [[nodiscard]] std::optional<CommandSummary> make_summary(TimePoint now,
                                                           TimePoint command_deadline) const;
  [[nodiscard]] bool needs_requests() const { return !is_finished() || awaits_closure_; }
  /// Returns true if a process that is about to exit should still repeat the release.
  [[nodiscard]] bool delays_exit(TimePoint now) const {
    return awaits_closure_ && now < exit_time_;
  }
  [[nodiscard]] bool is_own(const LeaseStatus& status) const {
    return status.lease_id == lease_id_ && !status.operator_name.empty();
  }
  /// Sets the lease ID of `status` if that has the digest of this one.
  void restore_lease_id(LeaseStatus& status) const {
    if (status.lease_id_digest != 0 && status.lease_id_digest == lease_id_digest_) {
      status.lease_id = lease_id_;
    }
  }
  [[nodiscard]] bool is_querying() const { return phase_ == Phase::querying; }
  [[nodiscard]] bool is_acquiring() const { return phase_ == Phase::acquiring; }
  [[nodiscard]] bool is_waiting() const { return phase_ <= Phase::acquiring; }
  [[nodiscard]] bool is_holder() const { return phase_ == Phase::holding; }
  [[nodiscard]] bool is_ending() const { return phase_ >= Phase::releasing; }
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::finished; }

 private:
  /// In `expired`, the lease was held, and can be renewed unless another takeover has acquired it.
  enum class Phase : std::uint8_t { querying, acquiring, holding, expired, releasing, finished };

  void expire_lease();
  [[nodiscard]] bool confirms_closure(const LeaseStatus& status) const;

  Host& host_;
  LeaseId lease_id_;
  std::uint64_t lease_id_digest_ = get_lease_id_digest(lease_id_);
  std::uint64_t instance_digest_ = 0;  ///< See CommandSummary.
  bool awaits_closure_ = false;        ///< The robot may know of the takeover, and not of its end.
  TimePoint exit_time_ = kNever;       ///< Set at a release, or at the first tick after a failure.
  const LeaseView& view_;
  Phase phase_ = Phase::querying;
  /// The instance, the term and the operator of the latest status.
  std::tuple<InstanceId, std::uint32_t, std::string> term_;
  TimePoint timeout_;  ///< When the current phase ends without a status.
  std::string& failure_;
};

}  // namespace mpdgram::takeover
