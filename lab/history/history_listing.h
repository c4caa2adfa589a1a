#pragma once

#include <cstdint>
#include <string>

#include "lab/history/history.h"

namespace mpdgram::history {

/// Returns one line for each application record about `robot` and for each transition of that robot
/// or a gateway, in order of time. Times are in seconds from `traffic_start`.
[[nodiscard]] std::string list_robot_history(const StreamIndex& streams, std::uint32_t robot,
                                             TrueTime traffic_start);

}  // namespace mpdgram::history
