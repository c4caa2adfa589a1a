#pragma once

#include <string>
#include <string_view>

namespace mpdgram::connection {

/// Returns `name` as valid UTF-8 of at most wire::kMaxPathNameSize bytes, with "?" for each control
/// character and invalid sequence. A gateway shows a robot's path names in logs, JSON and
/// terminals.
[[nodiscard]] std::string sanitize_path_name(std::string_view name);

}  // namespace mpdgram::connection
