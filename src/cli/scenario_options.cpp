#include "cli/scenario_options.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/output_file.h"
#include "cli/commands.h"
#include "lab/application/test_application.h"
#include "lab/checker/report.h"

namespace mpdgram::cli {
namespace {

/// Adds an option whose value `parse` converts and `target` receives.
template <typename Target, typename Parser>
void add_named_option(CLI::App& command, const std::string& flag, Target& target, Parser parse,
                      const std::string& description) {
  const auto store_value = [&target, flag, parse](const std::string& name) {
    const auto value = parse(name);
    if (!value) {
      throw CLI::ValidationError{flag, value.error().message};
    }
    target = *value;
  };
  command.add_option_function<std::string>(flag, store_value, description)->type_name("NAME");
}

/// Rejects an unusable report path before the run, which may take minutes.
std::string validate_report_path(const std::string& path) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::absolute(path, error).parent_path();
  if (std::filesystem::is_directory(path, error)) {
    return fmt::format("{} is a directory", path);
  }
  return CLI::ExistingDirectory(directory.string());
}

}  // namespace

void add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  command.add_option("SCENARIO", options.scenario_path, "The scenario file")
      ->type_name("FILE")
      ->required();
  command.add_option("--seed", options.overrides.seed, "Replaces the scenario's seed")
      ->check(CLI::NonNegativeNumber.description(""));
  command
      .add_option("--robots", options.overrides.robot_count,
                  "Replaces the robot count, and rescales robot ranges and fleet-wide bottlenecks")
      ->check(CLI::Range(std::uint32_t{1}, scenario::kMaxRobotCount).description(""));
  add_named_option(command, "--scheduler", options.policy.scheduler, parse_scheduler,
                   "deadline (default), lowest-rtt or round-robin");
  add_named_option(command, "--congestion", options.policy.congestion, parse_congestion,
                   "delay-target (default) or ccid2");
  add_named_option(command, "--reorder", options.policy.reorder, parse_reorder,
                   "deadline (default), fixed-timeout or none");
  add_named_option(command, "--profile", options.overrides.profile, parse_profile,
                   "Replaces the scenario's profile: resilient, low-latency or economy");
  command.add_option("--report", options.report_path, "Writes the JSON report to this file")
      ->type_name("FILE")
      ->check(validate_report_path);
}

TransportPolicy make_policy(const ScenarioOptions& options, const scenario::Scenario& scenario) {
  return lab::apply_scenario_policy(options.policy, scenario);
}

int publish_report(const nlohmann::ordered_json& report, const std::filesystem::path& report_path) {
  fmt::print("{}", lab::format_summary(report));
  if (!report_path.empty()) {
    if (const auto written = write_text_file(report_path, report.dump(2) + '\n'); !written) {
      return report_error(written.error());
    }
  }
  return lab::count_violations(report) == 0 ? kExitSuccess : kExitFailure;
}

}  // namespace mpdgram::cli
