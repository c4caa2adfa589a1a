#pragma once

#include <cstdint>
#include <filesystem>

#include "mpdgram/result.h"

namespace mpdgram::daemon {

/// A random identifier of one run of a robot's process.
enum class InstanceId : std::uint64_t {};
/// Identifies a state directory's location on one host, from its boot to its shutdown.
enum class InstallationId : std::uint64_t {};

/// Distinguishes robots that have the same key or name. Neither part is stored in a file, so a
/// copy of a robot's disk has another identity.
struct RobotIdentity {
  InstanceId instance{};
  InstallationId installation{};
};

/// Returns the identity of this process, which must hold the lock of `state_directory`.
[[nodiscard]] Result<RobotIdentity> make_robot_identity(
    const std::filesystem::path& state_directory);

}  // namespace mpdgram::daemon
