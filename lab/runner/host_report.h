#pragma once

#include <span>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "lab/checker/traffic_metrics.h"
#include "lab/runner/merged_run.h"

namespace mpdgram::runner {

/// Returns the report's `host_details`: each host's load, and the datagrams that passed it in each
/// of its roles. `robots` has one element per robot of the run.
[[nodiscard]] nlohmann::ordered_json describe_hosts(std::span<const HostSummary> hosts,
                                                    std::span<const checker::RobotTraffic> robots);

/// Returns one sentence for each starved host in `host_details`.
[[nodiscard]] std::vector<std::string> describe_starved_hosts(
    const nlohmann::ordered_json& host_details);

/// Returns one line of text per role, which compares its worst host with its median host.
[[nodiscard]] std::string format_worst_hosts(const nlohmann::ordered_json& host_details);

}  // namespace mpdgram::runner
