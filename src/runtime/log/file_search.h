#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/result.h"

namespace mpdgram::log {

/// Returns, sorted, the regular files among `paths`, and the files with `extension` at any depth
/// below the other `paths`. If `skipped_errors` is set, it gets the failure of each subdirectory
/// that cannot be listed.
[[nodiscard]] Result<std::vector<std::string>> find_files(
    std::span<const std::filesystem::path> paths, std::string_view extension,
    std::vector<Error>* skipped_errors = nullptr);

}  // namespace mpdgram::log
