#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include <nlohmann/json_fwd.hpp>

#include "lab/runner/run_plan.h"

namespace mpdgram::runner {

/// Returns a checksum of a scenario file that ignores comments, blank lines and line endings.
[[nodiscard]] Result<std::uint32_t> compute_scenario_checksum(const std::filesystem::path& path);

/// Returns the part of `plan` on which all hosts must agree, which is also what a check needs.
[[nodiscard]] nlohmann::json describe_settings(const RunPlan& plan);
[[nodiscard]] std::uint32_t compute_settings_checksum(const RunPlan& plan);

struct RecordedSettings {
  scenario::Scenario scenario;
  TransportPolicy policy;
  std::size_t host_count = 1;
  std::size_t emulator_count = 1;
};

/// Loads `scenario_path` as the run with `settings` did. Fails if that run had another scenario.
[[nodiscard]] Result<RecordedSettings> restore_settings(const nlohmann::json& settings,
                                                        const std::filesystem::path& scenario_path);

}  // namespace mpdgram::runner
