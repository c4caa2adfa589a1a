#include "lab/simulator/shard_assignment.h"

#include <algorithm>
#include <thread>

#include "lab/simulator/simulator.h"

namespace mpdgram::simulator {
namespace {

/// With less work per window, the threads mostly wait for each other.
constexpr std::size_t kMinRobotsPerThread = 25;
/// A gateway cannot be divided, and does about as much work as all of its robots together.
constexpr std::size_t kMaxThreadsPerGateway = 2;

std::size_t choose_thread_count(const scenario::Scenario& scenario) {
  const std::size_t useful_count = std::min({std::size_t{std::thread::hardware_concurrency()},
                                             scenario.robot_count / kMinRobotsPerThread,
                                             scenario.gateway_count * kMaxThreadsPerGateway});
  return std::clamp<std::size_t>(useful_count, 1, kMaxSimulatorThreads);
}

}  // namespace

emulation::ShardAssignment assign_shards(const scenario::Scenario& scenario,
                                         std::size_t thread_count) {
  const std::size_t shard_count = thread_count > 0 ? thread_count : choose_thread_count(scenario);
  std::vector<double> loads(shard_count);
  const auto assign_hosts = [&](std::size_t host_count, double load_per_host) {
    std::vector<std::uint16_t> shards(host_count);
    for (std::uint16_t& shard : shards) {
      shard = static_cast<std::uint16_t>(std::ranges::min_element(loads) - loads.begin());
      loads[shard] += load_per_host;
    }
    return shards;
  };
  emulation::ShardAssignment assignment{.shard_count = shard_count};
  assignment.gateway_shards = assign_hosts(
      scenario.gateway_count, static_cast<double>(scenario.robot_count) / scenario.gateway_count);
  assignment.robot_shards = assign_hosts(scenario.robot_count, 1);
  for (const std::uint16_t shard : assign_hosts(scenario.operators.size(), 1)) {
    assignment.robot_shards.insert(assignment.robot_shards.end(), scenario.gateway_count, shard);
  }
  return assignment;
}

}  // namespace mpdgram::simulator
