#pragma once

#include <filesystem>
#include <string_view>

#include "mpdgram/result.h"
#include "runtime/settings/setting.h"

namespace mpdgram {

/// Returns the root table of `text`, the content of `path`. An error message starts with
/// "PATH:LINE: ".
[[nodiscard]] Result<Setting> parse_toml(std::string_view text, const std::filesystem::path& path);

}  // namespace mpdgram
