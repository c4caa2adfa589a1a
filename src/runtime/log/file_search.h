#pragma once

#include <filesystem>
#include <span>
#include <string_view>
#include <vector>

#include "mpdgram/result.h"

namespace mpdgram::log {

/// Returns, sorted, the regular files among `paths`, and the files with `extension` at any depth
/// below the other `paths`.
[[nodiscard]] Result<std::vector<std::filesystem::path>> find_files(
    std::span<const std::filesystem::path> paths, std::string_view extension);

}  // namespace mpdgram::log
