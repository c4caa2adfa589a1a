#pragma once

#include <string>
#include <string_view>

#include "takeover/lease_view.h"

namespace mpdgram::takeover {

/// An operator's side of one takeover's lease, from querying to finished.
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

  void start_acquiring() { phase_ = Phase::acquiring; }
  /// Applies the robot's `status`, which it sent at or after `send_time`.
  void handle_status(TimePoint now, TimePoint send_time, const LeaseStatus& status);
  /// `blocking_reason` explains a lease that has not been acquired by the acquire deadline.
  void handle_tick(TimePoint now, std::string_view blocking_reason);
  /// No command can arrive after `command_deadline`, which is not in the past.
  void release_lease(TimePoint command_deadline);
  /// Ends the takeover, which must not have finished, because of `reason`.
  void fail_takeover(std::string_view reason);

  [[nodiscard]] LeaseAction get_action() const;
  [[nodiscard]] bool is_own(const LeaseStatus& status) const {
    return status.lease_id == lease_id_ && !status.operator_name.empty();
  }
  /// Sets the lease ID of `status` if that has the digest of this one.
  void restore_lease_id(LeaseStatus& status) const {
    if (status.lease_id_digest != 0 && status.lease_id_digest == get_lease_id_digest(lease_id_)) {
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

  Host& host_;
  LeaseId lease_id_;
  const LeaseView& view_;
  Phase phase_ = Phase::querying;
  /// The instance, the term and the operator of the latest status.
  std::tuple<InstanceId, std::uint32_t, std::string> term_;
  TimePoint timeout_;  ///< When the current phase ends without a status.
  std::string& failure_;
};

}  // namespace mpdgram::takeover
