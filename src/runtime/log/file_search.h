#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/result.h"

namespace mpdgram::log {

using DirectoryErrorHandler =
    std::function<void(const std::filesystem::path& directory, const Error& error)>;

/// Returns, sorted, the regular files among `paths`, and the files with `extension` at any depth
/// below the other `paths`. If `handle_error` is set, it gets the failure of each subdirectory
/// that cannot be listed.
[[nodiscard]] Result<std::vector<std::string>> find_files(
    std::span<const std::filesystem::path> paths, std::string_view extension,
    const DirectoryErrorHandler& handle_error = {});

}  // namespace mpdgram::log
