#pragma once

#include "lab/simulator/scenario_generator.h"

namespace mpdgram::simulator {

/// Returns a small scenario with operators: either one of generate_fault_scenario with competing
/// operators and their faults added, or a rolling restart over lossless links.
[[nodiscard]] GeneratedScenario generate_takeover_scenario(std::uint64_t seed);

}  // namespace mpdgram::simulator
