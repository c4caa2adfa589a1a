#include <unistd.h>

#include <memory>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/scenario_options.h"
#include "lab/simulator/simulator.h"

namespace mpdgram::cli {
namespace {

struct SimArguments {
  ScenarioOptions scenario;
  Mechanisms mechanisms;
  std::size_t thread_count = 0;
  std::optional<std::uint32_t> listed_robot;
};

int run_simulation(const SimArguments& arguments) {
  const auto scenario =
      scenario::load_scenario(arguments.scenario.scenario_path, arguments.scenario.overrides);
  if (!scenario) {
    return report_error(scenario.error());
  }
  if (const auto fits = simulator::check_history_size(*scenario); !fits) {
    return report_error(
        {fmt::format("{}: {}", arguments.scenario.scenario_path.string(), fits.error().message)});
  }
  if (arguments.listed_robot >= scenario->robot_count) {
    return report_error(
        {fmt::format("--history: expected a robot index below {}", scenario->robot_count)});
  }
  simulator::SimulationOptions options{
      .policy = arguments.scenario.policy,
      .mechanisms = arguments.mechanisms,
      .thread_count = arguments.thread_count,
      .listed_robot = arguments.listed_robot,
      .listing_callback = [](const std::string& listing) { fmt::print("{}\n", listing); }};
  if (isatty(STDERR_FILENO) != 0) {
    options.progress_callback = [](double fraction) {
      fmt::print(stderr, "simulating {:3.0f}%\r", 100 * fraction);
    };
  }
  const auto report = simulator::simulate_scenario(*scenario, options);
  if (!report) {
    return report_error(report.error(), kExitFailure);
  }
  return publish_report(*report, arguments.scenario.report_path);
}

}  // namespace

void add_sim_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<SimArguments>();
  CLI::App* command =
      app.add_subcommand("sim", "Run a scenario in virtual time and check the guarantees");
  add_scenario_options(*command, arguments->scenario);
  command
      ->add_option("--threads", arguments->thread_count,
                   "Default: as many as the scenario can use. The report does not depend on it")
      ->check(CLI::Range(std::size_t{1}, simulator::kMaxSimulatorThreads).description(""));
  command
      ->add_option("--history", arguments->listed_robot,
                   "Also prints every offer, delivery and event of this robot")
      ->type_name("INDEX");
  command
      ->add_option_function<std::vector<std::string>>(
          "--disable",
          [arguments](const std::vector<std::string>& names) {
            for (const std::string& name : names) {
              arguments->mechanisms.disable(static_cast<Mechanism>(
                  std::ranges::find(kMechanismNames, name) - kMechanismNames.begin()));
            }
          },
          "Disables parts of the sender, to measure what they gain")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->check(
          CLI::IsMember(std::vector<std::string>(kMechanismNames.begin(), kMechanismNames.end())));
  command->footer(
      "Exit status: 0, or 1 if a guarantee was violated, or 2 for bad input.\n\n"
      "Examples:\n"
      "  mpdgram sim fleet.toml --report report.json\n"
      "  mpdgram sim fleet.toml --robots 3000 --seed 7\n"
      "  mpdgram sim fleet.toml --scheduler lowest-rtt --congestion ccid2 --reorder fixed-timeout");
  command->callback([arguments, &exit_status] { exit_status = run_simulation(*arguments); });
}

}  // namespace mpdgram::cli
