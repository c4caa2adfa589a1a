#pragma once

#include "lab/simulator/scenario_generator.h"

namespace mpdgram::simulator {

/// Returns a scenario in which one or two faults of any kind end on paths that can then carry all
/// traffic. Jitter, frames and small batches make an outdated estimate hard to correct.
[[nodiscard]] GeneratedScenario generate_recovery_scenario(std::uint64_t seed);

}  // namespace mpdgram::simulator
