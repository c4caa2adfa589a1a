#pragma once

#include <filesystem>

namespace mpdgram::io {

/// Returns the CPU time per second that the control groups (version 2 or 1) of this process allow,
/// or infinity. `root_directory` contains proc/self/cgroup and sys/fs/cgroup.
[[nodiscard]] double read_cpu_quota(const std::filesystem::path& root_directory = "/");

}  // namespace mpdgram::io
