#pragma once

#include "lab/simulator/scenario_generator.h"

namespace mpdgram::simulator {

/// Returns a small scenario with operators: competing operators and their faults, added to good
/// links or to the result of generate_fault_scenario, or a rolling restart over lossless links.
[[nodiscard]] GeneratedScenario generate_takeover_scenario(std::uint64_t seed);
/// Returns such a scenario with observers, or one in which operators switch between three robots.
[[nodiscard]] GeneratedScenario generate_observer_scenario(std::uint64_t seed);

}  // namespace mpdgram::simulator
