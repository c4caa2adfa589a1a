#include <fmt/format.h>

#include "cli/check_command.h"
#include "cli/commands.h"
#include "cli/scenario_options.h"
#include "lab/runner/host_run.h"
#include "lab/runner/supervisor.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram::cli {
namespace {

/// Shells report a process that a signal ended as this number plus the signal's.
constexpr int kExitSignalBase = 128;
constexpr int kMaxWorkerCount = 64;

struct RunArguments {
  ScenarioOptions scenario;
  runner::RunOptions options;
  std::filesystem::path host_list_path;
};

Result<runner::RunPlan> make_plan(RunArguments arguments) {
  if (!arguments.host_list_path.empty()) {
    auto hosts = runner::load_host_list(arguments.host_list_path);
    if (!hosts) {
      return tl::unexpected{hosts.error()};
    }
    arguments.options.hosts = std::move(*hosts);
  }
  if (arguments.options.state_directory.empty()) {
    arguments.options.state_directory = arguments.options.output_directory / "state";
  }
  const std::filesystem::path& path = arguments.scenario.scenario_path;
  arguments.scenario.overrides.is_simulated = arguments.options.has_daemons;
  return scenario::load_scenario(path, arguments.scenario.overrides)
      .and_then([&](const scenario::Scenario& scenario) {
        return runner::make_run_plan(scenario, path, make_policy(arguments.scenario, scenario),
                                     arguments.options);
      });
}

int run_scenario(RunArguments arguments) {
  std::optional<TemporaryDirectory> temporary_directory;
  if (arguments.options.output_directory.empty()) {
    arguments.options.output_directory = temporary_directory.emplace().get_path();
  }
  try {
    const auto archive_path = make_plan(arguments).and_then(runner::run_host);
    if (!archive_path) {
      return report_error(archive_path.error());
    }
    if (!arguments.host_list_path.empty()) {
      fmt::print("wrote {}; pass the archives of all hosts to `mpdgram check`\n",
                 archive_path->string());
      return kExitSuccess;
    }
    return check_archives(arguments.scenario.scenario_path, {&*archive_path, 1},
                          arguments.scenario.report_path);
  } catch (const runner::Interruption& interruption) {
    return report_error({interruption.what()}, kExitSignalBase + interruption.get_signal_number());
  }
}

void add_process_options(CLI::App& command, runner::RunOptions& options) {
  command
      .add_option("--gateway-workers", options.gateway_worker_count,
                  "Threads of each gateway. Default: gateway_workers, or enough for the traffic")
      ->check(CLI::Range(1, kMaxWorkerCount).description(""));
  command
      .add_option("--output-dir", options.output_directory,
                  "Keeps the recorded histories here, for `mpdgram check`")
      ->type_name("DIR");
  command
      .add_option("--state-dir", options.state_directory,
                  "Keeps the logs of the robots and gateways here. Default: OUTPUT_DIR/state")
      ->type_name("DIR");
}

void add_host_options(CLI::App& command, RunArguments& arguments) {
  runner::RunOptions& options = arguments.options;
  command.option_defaults()->group("Several hosts");
  CLI::Option* hosts =
      command
          .add_option("--hosts", arguments.host_list_path,
                      "Lines of \"HOST ROLE[,ROLE...]\" with the roles emulator, gateway and robot")
          ->type_name("FILE")
          ->needs("--output-dir");
  CLI::Option* host_index =
      command
          .add_option("--host-index", options.host_index, "This host's index in that list, from 0")
          ->needs(hosts);
  hosts->needs(host_index);
  command.add_option("--base-port", options.base_port, "The first of the run's UDP ports")
      ->check(CLI::Range(1, 65535).description(""))
      ->capture_default_str()
      ->needs(hosts);
  command
      .add_option_function<std::uint16_t>(
          "--start-timeout",
          [&options](std::uint16_t seconds) {
            options.start_timeout = std::chrono::seconds{seconds};
          },
          "How long to wait for the other hosts. Default: 120")
      ->type_name("SECONDS");
  command
      .add_option_function<double>(
          "--start-at",
          [&options](double seconds) {
            options.earliest_start_time = std::chrono::system_clock::time_point{
                std::chrono::round<Duration>(std::chrono::duration<double>{seconds})};
          },
          "Delays the traffic until this time, to align it with faults from outside")
      ->check(CLI::Range(0.0, double{std::numeric_limits<std::uint32_t>::max()}).description(""))
      ->type_name("UNIX_TIME");
  command
      .add_flag("--external-faults", options.has_external_gateway_faults,
                "Leaves the scenario's actions on gateways to a fault injector outside")
      ->needs(hosts);
}

}  // namespace

void add_run_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App* command = app.add_subcommand(
      "run", "Run a scenario on real processes and sockets, and check the guarantees");
  add_scenario_options(*command, arguments->scenario);
  runner::RunOptions& options = arguments->options;
  command
      ->add_option("--robots-per-process", options.robots_per_process,
                   "Runs up to this many robots in each process")
      ->check(CLI::Range(std::uint32_t{1}, scenario::kMaxRobotCount).description(""))
      ->capture_default_str();
  command
      ->add_option("--emulator-workers", options.emulator_worker_count,
                   "Threads of each emulator. Default: enough for the traffic")
      ->check(CLI::Range(1, kMaxWorkerCount).description(""));
  add_process_options(*command, options);
  add_host_options(*command, *arguments);
  command->footer(R"(Exit status: 0, or 1 for a violation or a failed process, or 2 for bad input.

Examples:
  mpdgram run scenarios/demo.toml --report report.json
  mpdgram run fleet.toml --robots 800 --robots-per-process 50
  mpdgram run fleet.toml --hosts hosts.txt --host-index 3 --output-dir output)");
  command->callback([arguments, &exit_status] { exit_status = run_scenario(*arguments); });
}

void add_load_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<RunArguments>();
  arguments->options.has_daemons = true;
  CLI::App* command = app.add_subcommand(
      "load",
      "Load gateway daemons with a scenario's robots and operators, and check the guarantees");
  add_scenario_options(*command, arguments->scenario);
  command
      ->add_option("--generators", arguments->options.emulator_worker_count,
                   "Processes for the robots and operators of each robot host. Default: enough for "
                   "the traffic")
      ->check(CLI::Range(1, kMaxWorkerCount).description(""));
  add_process_options(*command, arguments->options);
  add_host_options(*command, *arguments);
  command->footer(R"(Exit status: 0, or 1 for a violation or a failed process, or 2 for bad input.

Examples:
  mpdgram load scenarios/fleet/zone-loss.toml --robots 1200 --report report.json
  mpdgram load fleet.toml --hosts hosts.txt --host-index 3 --output-dir output)");
  command->callback([arguments, &exit_status] { exit_status = run_scenario(*arguments); });
}

}  // namespace mpdgram::cli
