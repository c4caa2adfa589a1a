#pragma once

#include <optional>
#include <set>

#include "takeover/control_message.h"
#include "takeover/host.h"

namespace mpdgram::takeover {

/// Writes to a robot's log which commands its applications have got, and which they never will. No
/// other log knows that if the gateway has crashed, or if a delivery report was lost.
class CommandRecorder {
 public:
  /// `robot` must outlive the object. `instance` is that of this process.
  CommandRecorder(api::InternalRobot& robot, InstanceId instance)
      : robot_(robot), instance_(instance) {}

  /// Takes every command before the applications do. `is_admitted` is the decision of the lease.
  void handle_command(const Command& command, const api::Receipt& receipt, bool is_admitted);
  /// Takes every request. `is_holder` is true if its sender holds the lease afterwards.
  void handle_request(const LeaseRequest& request, bool is_holder);

 private:
  /// Returns true if `lease_id` is the tracked one, which it becomes if it `is_holder`.
  bool track_lease_id(LeaseId lease_id, bool is_holder);

  api::InternalRobot& robot_;
  InstanceId instance_;
  std::optional<LeaseId> lease_id_;
  /// Commands with lower numbers are recorded, or may have reached an earlier process.
  std::optional<std::uint64_t> recorded_count_;
  std::set<std::uint64_t> arrived_numbers_;
};

}  // namespace mpdgram::takeover
