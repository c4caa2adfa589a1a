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
/// Returns the sanitized names in `report.unjoined_paths`, at most kMaxSubflows of them.
[[nodiscard]] std::vector<std::string> list_unjoined_paths(const wire::HealthReport& report);

}  // namespace mpdgram::connection
