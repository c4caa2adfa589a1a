#include <fmt/format.h>

#include "base/duration_math.h"
#include "cli/commands.h"
#include "cli/named_option.h"
#include "core/gateway/gateway_core.h"
#include "lab/bench/benchmarks.h"

namespace mpdgram::cli {
namespace {

constexpr const char* kExamples = R"(Examples:
  mpdgram bench daemon
  mpdgram bench relay --observers 4
  mpdgram bench gateway
  mpdgram bench gateway --robots 3000 --workers 6
  mpdgram bench capacity --profile economy
  mpdgram bench load --robots 300 --fail-path
  mpdgram bench load --robots 1 --rate 5210 --delay-ms 30,30    # 50 Mbit/s at 60 ms RTT
  mpdgram bench robot
  mpdgram bench interfaces)";

/// The largest payload that fits a 1,500-byte MTU with every option.
constexpr std::size_t kMaxBenchPayloadSize = 1316;

using Benchmark = std::function<bench::Report(const bench::LoadConfig&)>;

void add_seconds_option(CLI::App& command, const std::string& name, Duration& target,
                        const std::string& description) {
  command
      .add_option_function<double>(
          name, [&target](double value) { target = from_seconds(value); }, description)
      ->check(CLI::Range(0.5, 3600.0))
      ->default_val(to_seconds(target));
}

CLI::App& add_benchmark(CLI::App& parent, const std::string& name, const std::string& description,
                        const std::shared_ptr<bench::LoadConfig>& config,
                        const Benchmark& benchmark) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.option_defaults()->always_capture_default();
  add_named_option(command, "--profile", config->profile, parse_profile,
                   "resilient (default), low-latency or economy");
  command.add_option("--rate", config->datagrams_per_second, "Datagrams per second and robot")
      ->check(CLI::Range(1.0, 1e6));
  command
      .add_option_function<std::vector<unsigned>>(
          "--delay-ms",
          [config](const std::vector<unsigned>& delays) {
            for (const unsigned delay : delays) {
              config->path_delays.emplace_back(std::chrono::milliseconds{delay});
            }
          },
          "Emulate the two paths with these one-way delays, such as 15,35")
      ->delimiter(',')
      ->expected(bench::kPathCount)
      ->check(CLI::Range(0, 70));
  add_seconds_option(command, "--warmup", config->warmup,
                     "Seconds of traffic before a measurement");
  add_seconds_option(command, "--duration", config->duration, "Seconds per measurement");
  command.add_flag("--stop-daemons", config->stops_daemons,
                   "End the daemons with SIGTERM, so that a profiler can write its data");
  command.callback([config, benchmark] { fmt::print("{}\n", benchmark(*config).dump(2)); });
  return command;
}

void add_frame_options(CLI::App& command, bench::LoadConfig& config) {
  command.add_option("--payload", config.payload_size, "Bytes per datagram")
      ->check(CLI::Range(sizeof(bench::PayloadHeader), kMaxBenchPayloadSize));
  command
      .add_option("--datagrams-per-frame", config.datagrams_per_frame,
                  "Datagrams that a robot sends back to back, at the same mean --rate")
      ->check(CLI::Range(1, 128));
}

void add_fleet_options(CLI::App& command, bench::LoadConfig& config) {
  command.add_option("--robots", config.robot_count, "Robots, each with two paths")
      ->check(CLI::Range(1, 10'000));
  command
      .add_option("--resilient-robots", config.resilient_robot_count,
                  "Robots that use the resilient profile instead of --profile")
      ->check(CLI::Range(0, 10'000));
  add_frame_options(command, config);
}

void add_daemon_benchmark(CLI::App& parent) {
  const auto config =
      std::make_shared<bench::LoadConfig>(bench::LoadConfig{.has_default_workers = true});
  const auto interface = std::make_shared<std::string>("gateway-daemon");
  CLI::App& command = add_benchmark(
      parent, "daemon", "A gateway daemon with its default settings, and its application", config,
      [interface](const auto& values) {
        return bench::measure_load(bench::kInterfaces.at(*interface), values);
      });
  add_fleet_options(command, *config);
  command.add_option("--interface", *interface, "A UDP channel, or a local client")
      ->check(CLI::IsMember({"gateway-daemon", "gateway-client"}));
  command.add_option("--readers", config->worker_count, "Threads of the application")
      ->check(CLI::Range(std::size_t{1}, gateway::kMaxWorkerCount));
}

void add_relay_benchmark(CLI::App& parent) {
  // Four cameras at 30 frames/s, which are 8 Mbit/s.
  const auto config =
      std::make_shared<bench::LoadConfig>(bench::LoadConfig{.robot_count = 4,
                                                            .has_default_workers = true,
                                                            .datagrams_per_second = 840,
                                                            .datagrams_per_frame = 7});
  CLI::App& command =
      add_benchmark(parent, "relay", "The daemons of driven robots, their gateway and operators",
                    config, bench::measure_relay);
  command.add_option("--robots", config->robot_count, "Robots, each with its own driver")
      ->check(CLI::Range(1, 100));
  command.add_option("--observers", config->observer_count, "Observers of all robots")
      ->check(CLI::Range(0, 100));
  add_frame_options(command, *config);
  command
      .add_option("--program", config->daemon_program,
                  "The mpdgram program that runs the daemons, such as another release")
      ->check(CLI::ExistingFile);
}

}  // namespace

void add_bench_command(CLI::App& app, int& /*exit_status*/) {
  CLI::App& parent =
      *app.add_subcommand("bench", "Measure CPU, memory and latency on loopback, as JSON");
  parent.require_subcommand(1)->footer(kExamples);
  const auto config = std::make_shared<bench::LoadConfig>();
  const auto interface = std::make_shared<std::string>("cpp");

  add_daemon_benchmark(parent);
  add_relay_benchmark(parent);
  CLI::App& gateway =
      add_benchmark(parent, "gateway", "A gateway beside a bare receive, AEAD and send loop",
                    config, bench::compare_with_bare_loop);
  CLI::App& load = add_benchmark(
      parent, "load", "A gateway under one load", config, [interface](const auto& values) {
        return bench::measure_load(bench::kInterfaces.at(*interface), values);
      });
  CLI::App& capacity =
      add_benchmark(parent, "capacity", "The most robots that are 99% on time", config,
                    [interface](const auto& values) {
                      return bench::measure_capacity(bench::kInterfaces.at(*interface), values);
                    });
  for (CLI::App* command : {&gateway, &load, &capacity}) {
    add_fleet_options(*command, *config);
    command->add_option("--workers", config->worker_count, "Worker threads of the gateway")
        ->check(CLI::Range(std::size_t{1}, gateway::kMaxWorkerCount));
  }
  for (CLI::App* command : {&load, &capacity}) {
    command->add_option("--interface", *interface, "How the applications use mpdgram")
        ->check(CLI::IsMember(bench::kInterfaces));
  }
  load.add_flag("--fail-path", config->has_path_failure, "Every robot loses one path halfway")
      ->excludes("--interface");

  add_benchmark(parent, "robot", "One robot daemon", config, bench::measure_robot_daemon);
  add_benchmark(
      parent, "interfaces", "One connection through each interface",
      std::make_shared<bench::LoadConfig>(bench::LoadConfig{.datagrams_per_second = 5000}),
      bench::measure_interfaces);
}

}  // namespace mpdgram::cli
