#include <csignal>
#include <memory>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/output_option.h"
#include "cli/scenario_options.h"
#include "lab/emulator/emulator.h"
#include "lab/scenario/loader.h"
#include "lab/scenario/network_builder.h"
#include "mpdgram/client.h"
#include "runtime/io/clock.h"
#include "runtime/io/event_sources.h"
#include "runtime/io/output_file.h"
#include "runtime/io/poller.h"

namespace mpdgram::cli {
namespace {

struct EmulatorArguments {
  std::filesystem::path scenario_path;
  scenario::Overrides overrides{.is_simulated = false};
  std::filesystem::path report_path;
  std::filesystem::path robot_socket_path;
  std::vector<std::string> gateways;
  std::string listen = "127.0.0.1:0";
  emulator::RelayLayout layout;
  bool waits_for_signal = false;
};

Result<emulator::EmulatorConfig> make_emulator_config(const EmulatorArguments& arguments,
                                                      const scenario::Scenario& scenario) {
  emulator::EmulatorConfig config{scenario::make_network_config(scenario), arguments.layout};
  const auto listen = parse_socket_address(arguments.listen);
  if (!listen) {
    return make_error("--listen: {}", listen.error().message);
  }
  config.layout.listen = *listen;
  for (const std::string& text : arguments.gateways) {
    const auto gateway = parse_socket_address(text);
    if (!gateway) {
      return make_error("--gateway: {}", gateway.error().message);
    }
    config.gateways.push_back(*gateway);
  }
  if (!arguments.robot_socket_path.empty()) {
    auto client = open_client({.socket_path = arguments.robot_socket_path,
                               .reply_timeout = Duration::zero(),
                               .allows_absent_daemon = true});
    if (!client) {
      return make_error("--report-queues: {}", client.error().message);
    }
    config.queue_observer = [&scenario, robot = std::shared_ptr<Client>{*std::move(client)}](
                                const emulation::Flow& flow, std::size_t queued_bytes) {
      robot->process();
      while (robot->poll_event()) {
      }
      // It fails only until the daemon has started, and the next report replaces it.
      (void)robot->report_path_queue(scenario.paths[flow.path].name, queued_bytes);
    };
  }
  return config;
}

void print_robot_arguments(const scenario::Scenario& scenario, const emulator::Emulator& emulator) {
  for (std::uint32_t robot = 0; robot < scenario.robot_count; ++robot) {
    fmt::print("robot {}:", robot);
    for (std::size_t path = 0; path < scenario.paths.size(); ++path) {
      if (scenario.paths[path].robots.contains(robot)) {
        const auto [bind, via] = emulator.get_relayed_path(robot, path);
        fmt::print(" --path name={},bind={},via={}", scenario.paths[path].name, bind,
                   fmt::join(via, ",via="));
        if (const std::uint8_t priority = scenario.paths[path].priority;
            priority != kDefaultPathPriority) {
          fmt::print(",priority={}", priority);
        }
        if (scenario.paths[path].is_metered) {
          fmt::print(",metered=true");
        }
      }
    }
    fmt::print("\n");
  }
  std::fflush(stdout);
}

void relay_until_terminated(emulator::Emulator& emulator, io::SignalReader& signals,
                            bool waits_for_signal) {
  bool has_started = false;
  std::optional<int> signal_number = waits_for_signal ? 0 : SIGUSR1;
  while (signal_number != SIGINT && signal_number != SIGTERM) {
    if (signal_number == SIGUSR1 && !std::exchange(has_started, true)) {
      emulator.start_traffic(io::read_host_time());
      fmt::print(stderr, "the scenario has started\n");
    }
    io::wait_until_readable(signals.get_descriptor(), io::kNoTimeout);
    signal_number = signals.poll_signal();
  }
}

int publish_result(const emulator::EmulatorResult& result,
                   const std::filesystem::path& report_path) {
  const emulator::EmulatorHealth& health = result.health;
  fmt::print(stderr, "forwarded {} packets, {} of them late (at most {:.1f} ms); {} socket drops\n",
             health.forwarded_packet_count, health.late_packet_count, health.max_lateness_ms,
             health.socket_drop_count);
  if (!report_path.empty()) {
    nlohmann::ordered_json report{{"valid", is_valid(health)},
                                  {"emulator", nlohmann::json(health)}};
    report.update(make_network_report(result.network));
    if (const auto written = write_text_file(report_path, report.dump(2) + '\n'); !written) {
      return report_error(written.error());
    }
  }
  return is_valid(health)
             ? kExitSuccess
             : report_error({"the emulator was overloaded, so the run is invalid"}, kExitFailure);
}

int run_emulator(const EmulatorArguments& arguments) {
  const auto scenario = scenario::load_scenario(arguments.scenario_path, arguments.overrides);
  if (!scenario) {
    return report_error(scenario.error());
  }
  auto signals = io::SignalReader::open({SIGINT, SIGTERM, SIGUSR1});
  if (!signals) {
    return report_error(signals.error(), kExitFailure);
  }
  const auto emulator =
      make_emulator_config(arguments, *scenario).and_then(emulator::start_emulator);
  if (!emulator) {
    return report_error(emulator.error());
  }
  print_robot_arguments(*scenario, **emulator);
  relay_until_terminated(**emulator, *signals, arguments.waits_for_signal);
  return publish_result((*emulator)->stop(), arguments.report_path);
}

}  // namespace

void add_emulator_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<EmulatorArguments>();
  CLI::App& command = *app.add_subcommand(
      "emulator", "Relay UDP between robots and gateways through a scenario's network");
  add_scenario_file_options(command, arguments->scenario_path, arguments->overrides);
  add_output_option(command, "--report", arguments->report_path,
                    "Writes the network's statistics as JSON");
  command
      .add_option("--gateway", arguments->gateways,
                  "A gateway to relay to; repeat in the robots' order")
      ->type_name("IP:PORT")
      ->allow_extra_args(false)
      ->required();
  command
      .add_option("--listen", arguments->listen,
                  "The first of the consecutive relay ports; port 0 selects free ones")
      ->type_name("IP:PORT")
      ->capture_default_str();
  command
      .add_option("--workers", arguments->layout.worker_count, "Threads; one per 50,000 packets/s")
      ->check(CLI::Range(1, 256).description(""))
      ->capture_default_str();
  command
      .add_option(
          "--first-robot-port", arguments->layout.first_robot_port,
          "Identify robots by consecutive source ports, so that they can run on other hosts")
      ->type_name("PORT");
  command
      .add_option("--report-queues", arguments->robot_socket_path,
                  "Report the queues of paths with queue_report_ms to the first robot's daemon")
      ->type_name("STATE_DIR");
  command.add_flag("--wait-for-signal", arguments->waits_for_signal,
                   "Keep the initial link settings, and start the scenario's clock on SIGUSR1");
  command.footer(
      R"(Prints each robot's --path arguments, and relays until SIGINT or SIGTERM. It applies the scenario's
paths, bottlenecks and their events, and ignores its traffic and its events on processes.
Exit status: 0, or 1 if the emulator was overloaded, or 2 for bad input.

Examples:
  mpdgram emulator lossy.toml --gateway 127.0.0.1:7000 --listen 127.0.0.1:9000
  mpdgram emulator fleet.toml --gateway 127.0.0.1:7000 --workers 4 --report network.json)");
  command.callback([arguments, &exit_status] { exit_status = run_emulator(*arguments); });
}

}  // namespace mpdgram::cli
