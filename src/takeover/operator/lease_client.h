#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "takeover/lease_view.h"

namespace mpdgram::takeover {

/// An operator's side of a robot's lease: querying, acquiring, holding, releasing and finished.
class LeaseClient {
 public:
  LeaseClient(Host& host, SessionId session, LeaseView view, TimePoint acquire_deadline)
      : host_(host), session_(session), view_(std::move(view)), timeout_(acquire_deadline) {}

  /// Ends the querying phase. Returns false if it had already ended.
  bool start_acquiring();
  /// Applies the robot's `status`, which it sent at or after `send_time`.
  void handle_status(TimePoint now, TimePoint send_time, LeaseStatus status);
  /// `blocking_reason` explains a lease that has not been acquired by the acquire deadline.
  void handle_tick(TimePoint now, std::string_view blocking_reason);
  /// No command can arrive after `command_deadline`, which is not in the past.
  void release_lease(TimePoint command_deadline);
  /// Ends the takeover with the error `message`, unless it has ended.
  void fail_takeover(std::string_view message);

  /// Returns the request to repeat to every gateway, or nothing once finished.
  [[nodiscard]] std::optional<LeaseRequest> get_request() const;
  [[nodiscard]] bool is_holder() const { return phase_ == Phase::holding; }
  /// Returns true while a supervisor's request would be granted on arrival.
  [[nodiscard]] bool is_preemption_pending() const {
    return phase_ == Phase::acquiring && !view_.is_held_by_supervisor();
  }
  /// Returns true until the lease is first acquired, or the attempt ends.
  [[nodiscard]] bool is_waiting() const { return phase_ <= Phase::acquiring; }
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::finished; }
  /// Returns the holder in the latest status, or an empty string.
  [[nodiscard]] const std::string& get_holder_name() const { return view_.get_holder_name(); }
  /// Returns why the takeover failed, or success.
  [[nodiscard]] const Result<void>& get_result() const { return result_; }

 private:
  /// In `expired`, the lease was held, and can be renewed unless another session has acquired it.
  enum class Phase : std::uint8_t { querying, acquiring, holding, expired, releasing, finished };

  void expire_lease(TimePoint now);

  Host& host_;
  SessionId session_;
  LeaseView view_;
  Phase phase_ = Phase::querying;
  InstanceId instance_{};     ///< Of the latest status.
  std::uint32_t term_ = 0;    ///< Of the latest status.
  std::string granted_name_;  ///< Of the latest status.
  TimePoint timeout_;         ///< When the current phase ends without a status.
  Result<void> result_;
};

}  // namespace mpdgram::takeover
