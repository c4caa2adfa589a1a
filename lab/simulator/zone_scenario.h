#pragma once

#include "lab/simulator/scenario_generator.h"

namespace mpdgram::simulator {

/// Returns a small fleet with operators in one or two regions, whose zones and regions fail as a
/// whole, beside outages of a carrier and stalls of hosts. It must recover.
[[nodiscard]] GeneratedScenario generate_zone_scenario(std::uint64_t seed);

}  // namespace mpdgram::simulator
