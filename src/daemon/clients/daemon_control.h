#pragma once

#include "base/error.h"
#include "runtime/ipc/messages.h"

namespace mpdgram::daemon {

/// What a local client can ask of a service besides sending. The calls come from within
/// PortSet::handle_readable, so they may pass events to the PortSet, but must not flush it.
class DaemonControl {
 public:
  virtual ~DaemonControl() = default;

  /// Before a success, passes an AccessChange of each affected robot to the PortSet, even if its
  /// state is the same. `robot_name` is unchecked, and may be empty for `release_lease`.
  [[nodiscard]] virtual Result<void> change_access(ipc::AccessAction /*action*/,
                                                   std::string_view /*robot_name*/) {
    return make_error("the daemon is not an operator that was started without a robot");
  }
  [[nodiscard]] virtual Result<void> apply_path_hint(const ipc::PathHint& /*hint*/) {
    return make_error("the daemon is not a robot, so it takes no hints about paths");
  }
};

}  // namespace mpdgram::daemon
