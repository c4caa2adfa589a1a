#pragma once

#include <filesystem>
#include <string_view>

#include <toml++/toml.h>

#include "mpdgram/result.h"

namespace mpdgram {

/// Parses `text`, the content of `path`. An error message starts with "PATH:LINE: ".
[[nodiscard]] Result<toml::table> parse_toml(std::string_view text,
                                             const std::filesystem::path& path);

}  // namespace mpdgram
