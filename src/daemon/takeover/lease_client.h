#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "daemon/takeover/control_message.h"

namespace mpdgram::daemon {

/// An operator's side of a robot's lease: acquiring, then holding, releasing and finished.
class LeaseClient {
 public:
  LeaseClient(SessionId session, std::string robot_name, TimePoint acquire_deadline)
      : session_(session), robot_name_(std::move(robot_name)), timeout_(acquire_deadline) {}

  /// Applies the robot's `status`, which it sent at or after `send_time`.
  void handle_status(TimePoint send_time, const LeaseStatus& status);
  /// `silence_cause` explains a robot that has not answered by the acquire deadline.
  void handle_tick(TimePoint now, std::string_view silence_cause);
  void release_lease(TimePoint now);

  /// Returns the request to repeat to every gateway, or nothing once finished.
  [[nodiscard]] std::optional<LeaseRequest> get_request() const;
  [[nodiscard]] SessionId get_session() const { return session_; }
  [[nodiscard]] bool is_holder() const { return phase_ == Phase::holding; }
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::finished; }
  /// Returns the holder in the latest status, or an empty string.
  [[nodiscard]] const std::string& get_holder_name() const { return holder_name_; }
  /// Returns why the takeover failed, or success.
  [[nodiscard]] const Result<void>& get_result() const { return result_; }

 private:
  /// In `expired`, the robot has been silent for longer than the lease, and requests continue.
  enum class Phase : std::uint8_t { acquiring, holding, expired, releasing, finished };

  SessionId session_;
  std::string robot_name_;
  Phase phase_ = Phase::acquiring;
  TimePoint timeout_;  ///< When the current phase ends without a status.
  std::string holder_name_;
  Result<void> result_;
};

}  // namespace mpdgram::daemon
