#pragma once

#include <filesystem>
#include <span>
#include <string>

#include <nlohmann/json_fwd.hpp>

#include "mpdgram/result.h"

namespace mpdgram::runner {

/// Merges the host archives that are, or are below, `paths`. Returns the checker's report with the
/// keys that docs/internals/fleet-runs.md adds. Fails unless they are from all hosts of one run of
/// the scenario at `scenario_path`.
[[nodiscard]] Result<nlohmann::ordered_json> check_run(
    const std::filesystem::path& scenario_path, std::span<const std::filesystem::path> paths);

/// Returns the added keys of `report` as lines of text.
[[nodiscard]] std::string format_run_conditions(const nlohmann::ordered_json& report);

[[nodiscard]] bool has_process_failures(const nlohmann::ordered_json& report);

}  // namespace mpdgram::runner
