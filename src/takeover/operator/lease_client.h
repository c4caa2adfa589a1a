#pragma once

#include <string>
#include <string_view>

#include "takeover/lease_view.h"

namespace mpdgram::takeover {

/// An operator's side of one takeover's lease, from querying to finished.
class LeaseClient {
 public:
  /// `view` and `failure` must outlive this object, which states in the latter why it has failed.
  LeaseClient(Host& host, SessionId session, const LeaseView& view, TimePoint acquire_deadline,
              std::string& failure)
      : host_(host),
        session_(session),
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
    return status.session == session_ && !status.operator_name.empty();
  }
  /// Sets the session of `status` if that has the digest of this one.
  void restore_session(LeaseStatus& status) const {
    if (status.session_digest != 0 && status.session_digest == get_session_digest(session_)) {
      status.session = session_;
    }
  }
  [[nodiscard]] bool is_querying() const { return phase_ == Phase::querying; }
  [[nodiscard]] bool is_acquiring() const { return phase_ == Phase::acquiring; }
  [[nodiscard]] bool is_waiting() const { return phase_ <= Phase::acquiring; }
  [[nodiscard]] bool is_holder() const { return phase_ == Phase::holding; }
  [[nodiscard]] bool is_ending() const { return phase_ >= Phase::releasing; }
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::finished; }

 private:
  /// In `expired`, the lease was held, and can be renewed unless another session has acquired it.
  enum class Phase : std::uint8_t { querying, acquiring, holding, expired, releasing, finished };

  Host& host_;
  SessionId session_;
  const LeaseView& view_;
  Phase phase_ = Phase::querying;
  /// The instance, the term and the operator of the latest status.
  std::tuple<InstanceId, std::uint32_t, std::string> grant_;
  TimePoint timeout_;  ///< When the current phase ends without a status.
  std::string& failure_;
};

}  // namespace mpdgram::takeover
