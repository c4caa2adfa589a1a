#include "cli/scenario_options.h"

#include <limits>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/named_option.h"
#include "cli/output_option.h"
#include "lab/application/test_application.h"
#include "lab/checker/report.h"
#include "runtime/io/output_file.h"

namespace mpdgram::cli {
void add_scenario_file_options(CLI::App& command, std::filesystem::path& scenario_path,
                               scenario::Overrides& overrides) {
  command.add_option("SCENARIO", scenario_path, "The scenario file")->type_name("FILE")->required();
  command.add_option("--seed", overrides.seed, "Replaces the scenario's seed")
      ->check(
          CLI::Range(std::int64_t{0}, std::numeric_limits<std::int64_t>::max()).description(""));
  command
      .add_option("--robots", overrides.robot_count,
                  "Replaces the robot count, and rescales robot ranges and fleet-wide bottlenecks")
      ->check(CLI::Range(std::uint32_t{1}, scenario::kMaxRobotCount).description(""));
}

void add_report_option(CLI::App& command, std::filesystem::path& report_path) {
  add_output_option(command, "--report", report_path, "Writes the JSON report to this file");
}

void add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  add_scenario_file_options(command, options.scenario_path, options.overrides);
  add_named_option(command, "--scheduler", options.policy.scheduler, parse_scheduler,
                   "deadline (default), lowest-rtt or round-robin");
  add_named_option(command, "--congestion", options.policy.congestion, parse_congestion,
                   "delay-target (default) or ccid2");
  add_named_option(command, "--reorder", options.policy.reorder, parse_reorder,
                   "deadline (default), fixed-timeout or none");
  add_named_option(command, "--profile", options.overrides.profile, parse_profile,
                   "Replaces the scenario's profile: resilient, low-latency or economy");
  add_report_option(command, options.report_path);
}

TransportPolicy make_policy(const ScenarioOptions& options, const scenario::Scenario& scenario) {
  return application::apply_scenario_policy(options.policy, scenario);
}

int publish_report(const nlohmann::ordered_json& report, const std::filesystem::path& report_path) {
  fmt::print("{}", checker::format_summary(report));
  if (!report_path.empty()) {
    if (const auto written = write_text_file(report_path, report.dump(2) + '\n'); !written) {
      return report_error(written.error());
    }
  }
  return checker::count_violations(report) == 0 ? kExitSuccess : kExitFailure;
}

}  // namespace mpdgram::cli
