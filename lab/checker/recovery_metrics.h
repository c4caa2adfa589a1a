#pragma once

#include <span>

#include <nlohmann/json_fwd.hpp>

#include "lab/checker/traffic_metrics.h"

namespace mpdgram::checker {

/// Returns the report's `recoveries`: for each time at which events start on gateways, how long
/// their robots without operators took to deliver again, and which were the slowest.
[[nodiscard]] nlohmann::ordered_json list_recoveries(const scenario::Scenario& scenario,
                                                     std::span<const RobotTraffic> robots);

}  // namespace mpdgram::checker
