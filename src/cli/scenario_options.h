#pragma once

// The arguments and the output that the subcommands which run a scenario have in common.

#include <filesystem>
#include <string>

#include <CLI/CLI.hpp>
#include <nlohmann/json_fwd.hpp>

#include "lab/scenario/loader.h"
#include "mpdgram/policy.h"

namespace mpdgram::cli {

struct ScenarioOptions {
  std::filesystem::path scenario_path;
  scenario::Overrides overrides;
  TransportPolicy policy;             ///< Only the scheduler, congestion and reorder members.
  std::filesystem::path report_path;  ///< Empty: only the summary is printed.
};

/// Adds SCENARIO, --seed and --robots.
void add_scenario_file_options(CLI::App& command, std::filesystem::path& scenario_path,
                               scenario::Overrides& overrides);
void add_report_option(CLI::App& command, std::filesystem::path& report_path);
/// Adds the options above, and --scheduler, --congestion, --reorder and --profile.
void add_scenario_options(CLI::App& command, ScenarioOptions& options);

/// Returns `options.policy` with the profile and the stated clock error of `scenario`.
[[nodiscard]] TransportPolicy make_policy(const ScenarioOptions& options,
                                          const scenario::Scenario& scenario);

/// Prints the summary of `report`, writes it to `report_path` unless that is empty, and returns the
/// exit status.
[[nodiscard]] int publish_report(const nlohmann::ordered_json& report,
                                 const std::filesystem::path& report_path);

}  // namespace mpdgram::cli
