#pragma once

#include "lab/emulation/network_config.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::scenario {

/// Draws each robot's link parameters and expands the events on paths and bottlenecks. Paths and
/// bottlenecks keep their indices.
[[nodiscard]] emulation::NetworkConfig make_network_config(const Scenario& scenario);

}  // namespace mpdgram::scenario
