#pragma once

#include <filesystem>
#include <span>

namespace mpdgram::cli {

/// Checks the host archives at `paths`, publishes the report and returns the exit status.
[[nodiscard]] int check_archives(const std::filesystem::path& scenario_path,
                                 std::span<const std::filesystem::path> paths,
                                 const std::filesystem::path& report_path);

}  // namespace mpdgram::cli
