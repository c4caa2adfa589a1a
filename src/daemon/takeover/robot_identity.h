#pragma once

#include <filesystem>

#include "takeover/control_message.h"

namespace mpdgram::daemon {

/// Returns the identity of this process, which must hold the lock of `state_directory`.
[[nodiscard]] Result<takeover::RobotIdentity> make_robot_identity(
    const std::filesystem::path& state_directory);
/// Returns the identifier that names a lease record of release 0.3.0. It includes the host name.
[[nodiscard]] Result<takeover::InstallationId> compute_version_1_installation_id(
    const std::filesystem::path& state_directory);

}  // namespace mpdgram::daemon
