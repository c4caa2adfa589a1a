#include "lab/bench/roles.h"
#include "lab/emulator/emulator.h"

namespace mpdgram::bench {
namespace {

constexpr std::size_t kRobotsPerWorker = 64;

emulation::NetworkConfig make_network(const LoadConfig& config) {
  emulation::NetworkConfig network{.robot_count = static_cast<std::uint32_t>(config.robot_count)};
  network.paths.resize(kPathCount);
  for (std::uint32_t robot = 0; robot < network.robot_count; ++robot) {
    for (std::size_t path = 0; path < kPathCount; ++path) {
      const emulation::LinkParameters link{.delay = config.path_delays.at(path)};
      network.links.push_back({robot, static_cast<std::uint8_t>(path), {{link}, {link}}});
    }
  }
  return network;
}

}  // namespace

void run_emulator(process::MessageChannel& parent, const LoadConfig& config,
                  const SocketAddress& gateway_address) {
  const auto emulator = get_or_throw(emulator::start_emulator(
      {.network = make_network(config),
       .layout = {.listen = kLoopback, .worker_count = config.robot_count / kRobotsPerWorker + 1},
       .gateways = {gateway_address}}));
  nlohmann::json robots;
  for (std::uint32_t robot = 0; robot < config.robot_count; ++robot) {
    for (std::size_t path = 0; path < kPathCount; ++path) {
      const emulator::RelayedPath relayed = emulator->get_relayed_path(robot, path);
      robots[robot][path] = {{"bind", relayed.bind}, {"via", relayed.via}};
    }
  }
  parent.send_message(robots);
  parent.receive_message();  // Relays until the parent ends this process.
}

}  // namespace mpdgram::bench
