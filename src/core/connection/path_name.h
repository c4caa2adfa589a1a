#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/wire/control_options.h"

namespace mpdgram::connection {

/// Returns `name` as valid UTF-8 of at most wire::kMaxPathNameSize bytes, with "?" for each control
/// character and invalid sequence. A gateway shows a robot's path names in logs, JSON and
/// terminals.
[[nodiscard]] std::string sanitize_path_name(std::string_view name);

/// Precedes the name in an entry of HealthReport::unjoined_paths if that path is `link_down`.
inline constexpr char kLinkDownPrefix = '\t';

/// Returns `entry` without its kLinkDownPrefix.
[[nodiscard]] std::string_view get_unjoined_path_name(std::string_view entry);
/// Returns the entries of `report.unjoined_paths` with sanitized names, at most kMaxSubflows.
[[nodiscard]] std::vector<std::string> list_unjoined_paths(const wire::HealthReport& report);

}  // namespace mpdgram::connection
