#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "lab/emulator/emulator.h"
#include "lab/runner/host_list.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::runner {

struct RunOptions {
  std::filesystem::path output_directory;  ///< Receives the histories.
  std::filesystem::path state_directory;   ///< Receives one state directory per endpoint.
  /// If true, the gateways are daemons, and generators run the robots, operators and links.
  bool has_daemons = false;
  std::uint32_t robots_per_process = 1;
  /// Threads of each gateway and of each emulator. 0: enough for the scenario's traffic. With
  /// `has_daemons`, each robot host is an emulator, and its workers are generator processes.
  std::size_t gateway_worker_count = 0;
  std::size_t emulator_worker_count = 0;

  std::vector<Host> hosts;  ///< Empty: this host runs everything, on loopback addresses.
  std::size_t host_index = 0;
  /// The first of the consecutive UDP ports of a run with `hosts`.
  std::uint16_t base_port = 6100;
  /// How long each phase of the start may take.
  std::chrono::seconds start_timeout{120};
  /// The traffic does not start before this time on the wall clock of host 0.
  std::chrono::system_clock::time_point earliest_start_time;
  /// If true, the scenario's actions on gateways only describe faults that come from outside.
  bool has_external_gateway_faults = false;
};

/// What one host runs, as indices of robots and gateways.
struct HostPlacement {
  std::string name;
  std::vector<std::uint32_t> robots;
  std::vector<std::uint32_t> gateways;
  std::vector<std::uint32_t> emulated_robots;  ///< Those whose links its emulator carries.
};

/// Where each part of a run executes. Every host computes it by itself.
struct RunPlan {
  scenario::Scenario scenario;
  std::uint32_t scenario_checksum = 0;
  TransportPolicy policy;
  RunOptions options;

  std::vector<std::uint32_t> local_robots;
  std::vector<std::uint32_t> local_gateways;
  std::optional<std::size_t> local_emulator;
  /// Addresses as other processes send to them.
  std::vector<SocketAddress> barrier_addresses;  ///< One for each host.
  std::vector<SocketAddress> gateway_addresses;
  std::vector<emulator::RelayLayout> emulators;
  bool is_on_loopback = true;  ///< Whether every host has a loopback address.
  /// Blocks of this many consecutive robots go to the robot hosts in turn, and their links to the
  /// emulators. If the same hosts have both roles, each therefore emulates its own robots' links.
  std::uint64_t robot_block_size = 1;

  [[nodiscard]] bool has_host_list() const { return !options.hosts.empty(); }
  [[nodiscard]] std::size_t get_host_count() const {
    return has_host_list() ? options.hosts.size() : 1;
  }
  [[nodiscard]] std::size_t get_emulator_index(std::uint32_t robot) const {
    return robot / robot_block_size % emulators.size();
  }
  /// Returns the index of the generator of `robot` among those of its host.
  [[nodiscard]] std::size_t get_generator_index(std::uint32_t robot) const {
    return robot / robot_block_size / emulators.size() % options.emulator_worker_count;
  }
  /// Returns how many emulators or generators have a result, on all hosts.
  [[nodiscard]] std::size_t count_network_slices() const;
  [[nodiscard]] HostPlacement get_local_placement() const;
  /// Returns what a process of this host binds in order to receive at `address`.
  [[nodiscard]] SocketAddress get_listen_address(const SocketAddress& address) const {
    return is_on_loopback ? address : SocketAddress{.port = address.port, .family = address.family};
  }
};

/// `scenario` was loaded from `scenario_path`. Resolves the host names.
[[nodiscard]] Result<RunPlan> make_run_plan(const scenario::Scenario& scenario,
                                            const std::filesystem::path& scenario_path,
                                            const TransportPolicy& policy,
                                            const RunOptions& options);

}  // namespace mpdgram::runner
