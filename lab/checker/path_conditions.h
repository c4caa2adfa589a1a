#pragma once

#include "lab/emulation/network_config.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::checker {

/// Returns true if only the events of `scenario` and full queues can lose packets.
[[nodiscard]] bool has_lossless_network(const scenario::Scenario& scenario);

/// Returns whether `link` has capacity for its robot's load, a round-trip time of at most 100 ms
/// and at most 0.5% loss, at `time` from the start of traffic. The round-trip time is the worst
/// case of the link's keys. A link with a trace, or behind a bottleneck with bulk flows, has no
/// known one.
[[nodiscard]] bool meets_path_conditions(const scenario::Scenario& scenario,
                                         const emulation::NetworkConfig& network,
                                         const emulation::LinkConfig& link, Duration time);

}  // namespace mpdgram::checker
