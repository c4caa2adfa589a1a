#pragma once

#include <cstdint>
#include <string>

#include <nlohmann/json_fwd.hpp>

#include "lab/simulator/scenario_generator.h"

namespace mpdgram::simulator {

/// Returns a scenario on links of constant capacity, with overload, large batches or policers.
[[nodiscard]] GeneratedScenario generate_capacity_scenario(std::uint64_t seed);

/// Describes how the run of `report` wasted capacity, left it unused, or let control traffic miss
/// its deadline. Returns an empty string if it did none of that.
[[nodiscard]] std::string check_capacity_use(const nlohmann::ordered_json& report,
                                             double fitting_ratio);

}  // namespace mpdgram::simulator
