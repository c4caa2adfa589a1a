#include "lab/runner/run_plan.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <thread>

#include "base/error.h"
#include "base/quote.h"
#include "lab/runner/run_settings.h"
#include "runtime/io/native_address.h"
#include "runtime/io/resolver.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::runner {
namespace {

/// Linux allocates ephemeral ports from here on, so a higher port could be taken while the gateway
/// that owns it is down.
constexpr std::size_t kPortLimit = 32768;
constexpr const char* kLocalHostName = "localhost";
constexpr std::uint16_t kFirstLoopbackPort = 20000;
/// Datagrams per second that leave a thread headroom for bursts, with the most frequent feedback.
constexpr double kEmulatorWorkerRate = 7'500;
constexpr double kGeneratorRate = 25'000;
constexpr double kGatewayWorkerRate = 30'000;
/// A generator spends as much on a robot's timers as on this many datagrams per second.
constexpr double kIdleRobotRate = 20;
/// Hosts must agree on the emulators' worker count, so it cannot depend on their processors.
constexpr std::size_t kMaxSharedWorkerCount = 8;

double sum_datagram_rates(const scenario::Scenario& scenario) {
  double rate = 0;
  for (const scenario::Traffic& traffic : scenario.traffic) {
    rate += traffic.rate_pps * traffic.robots.size();
    if (traffic.peer != scenario::TrafficPeer::operator_station) {
      continue;
    }
    // A relayed datagram also crosses the connection of each operator and observer.
    for (const scenario::Operator& entry : scenario.operators) {
      const std::uint32_t begin = std::max(entry.robots.begin, traffic.robots.begin);
      const std::uint32_t end = std::min(entry.robots.end, traffic.robots.end);
      rate += begin < end ? traffic.rate_pps * (end - begin) : 0;
    }
  }
  return rate;
}

/// Returns how many threads, from 1 to `max_count`, each of `process_count` processes needs for its
/// share of work that keeps `busy_count` threads busy.
std::size_t count_needed_workers(double busy_count, std::size_t process_count,
                                 std::size_t max_count) {
  const auto count = static_cast<std::size_t>(std::ceil(busy_count / process_count));
  return std::max<std::size_t>(std::min(count, max_count), 1);
}

void choose_worker_counts(RunPlan& plan, std::size_t emulator_count) {
  const std::size_t core_count = std::thread::hardware_concurrency();
  const std::size_t gateway_count = plan.scenario.gateway_count;
  const double rate = sum_datagram_rates(plan.scenario);
  if (plan.options.emulator_worker_count == 0) {
    const double busy_count =
        plan.options.has_daemons
            ? (rate + kIdleRobotRate * plan.scenario.robot_count) / kGeneratorRate
            : rate / kEmulatorWorkerRate;
    plan.options.emulator_worker_count = count_needed_workers(
        busy_count, emulator_count, plan.has_host_list() ? kMaxSharedWorkerCount : core_count / 2);
  }
  if (plan.options.gateway_worker_count == 0) {
    plan.options.gateway_worker_count = plan.scenario.gateway_worker_count.value_or(
        count_needed_workers(rate / kGatewayWorkerRate, gateway_count,
                             plan.has_host_list() ? core_count : core_count / 4 / gateway_count));
  }
}

/// Returns the first of `port_count` free ports, on a loopback address that is derived from the
/// process identifier so that concurrent runs do not collide.
SocketAddress find_loopback_ports(std::size_t port_count) {
  const auto process_id = static_cast<std::uint32_t>(::getpid());
  const auto get_byte = [&](unsigned shift) {
    return static_cast<std::uint8_t>((process_id | 0x80'0000U) >> shift);
  };
  SocketAddress first{.ip = {127, get_byte(16), get_byte(8), get_byte(0)},
                      .port = kFirstLoopbackPort,
                      .family = AddressFamily::ipv4};
  for (SocketAddress address = first; address.port < std::min(first.port + port_count, kPortLimit);
       ++address.port) {
    if (!io::UdpSocket::open({.local_address = address})) {
      first.port = address.port + 1;
    }
  }
  return first;
}

Result<std::vector<SocketAddress>> resolve_hosts(const RunOptions& options) {
  std::vector<SocketAddress> addresses;
  for (const Host& host : options.hosts) {
    const auto resolved = io::resolve_addresses(fmt::format("{}:{}", host.name, options.base_port));
    if (!resolved) {
      return tl::unexpected{resolved.error()};
    }
    const auto address = std::ranges::find(*resolved, AddressFamily::ipv4, &SocketAddress::family);
    if (address == resolved->end()) {
      return make_error("host {} has no IPv4 address", quote_text(host.name));
    }
    addresses.push_back(*address);
  }
  return addresses;
}

/// Returns the indices below `count` that host `host_index` gets if blocks of `block_size` go to
/// the hosts with `role` in turn.
std::vector<std::uint32_t> list_share(std::span<const Host> hosts, std::size_t host_index,
                                      bool Host::*role, std::uint32_t count,
                                      std::uint64_t block_size) {
  const std::size_t host_count = std::ranges::count_if(hosts, role);
  const std::size_t position = std::ranges::count_if(hosts.first(host_index), role);
  std::vector<std::uint32_t> indices;
  for (std::uint32_t index = 0; hosts[host_index].*role && index < count; ++index) {
    if (index / block_size % host_count == position) {
      indices.push_back(index);
    }
  }
  return indices;
}

/// Small blocks give every host a proportional part of any range of robots that a scenario names.
/// A block has a robot for each emulator worker, and keeps the robots of one tower together.
std::uint64_t get_robot_block_size(const scenario::Scenario& scenario, std::size_t worker_count) {
  std::uint64_t size = worker_count;
  for (const scenario::Bottleneck& bottleneck : scenario.bottlenecks) {
    if (bottleneck.robots_per_instance > 0 && size < scenario.robot_count) {
      size = std::lcm(size, bottleneck.robots_per_instance);
    }
  }
  return size;
}

bool has_constant_list(const scenario::Scenario& scenario) {
  return scenario.list_changes.size() <= 1 &&
         std::ranges::all_of(scenario.list_changes, [](const auto& change) {
           return change.at == Duration{} && !change.publisher && !change.is_forged;
         });
}

SocketAddress add_to_port(SocketAddress address, std::size_t offset) {
  address.port += offset;
  return address;
}

std::vector<Host> list_hosts(const RunOptions& options) {
  std::vector<Host> hosts =
      options.hosts.empty() ? std::vector{Host{kLocalHostName, true, true, true}} : options.hosts;
  for (Host& host : hosts) {
    host.runs_emulator = options.has_daemons ? host.runs_robots : host.runs_emulator;
  }
  return hosts;
}

/// The ports of a run are those of the start barrier, the gateways, the relays and the robots.
Result<RunPlan> place_processes(RunPlan plan) {
  const scenario::Scenario& scenario = plan.scenario;
  const std::vector<Host> hosts = list_hosts(plan.options);
  const bool has_daemons = plan.options.has_daemons;
  if (std::ranges::none_of(hosts, &Host::runs_emulator)) {
    return make_error("no host has the role emulator");
  }
  choose_worker_counts(plan, std::ranges::count_if(hosts, &Host::runs_emulator));
  const std::size_t worker_count = plan.options.emulator_worker_count;
  const std::size_t relay_offset = 1 + scenario.gateway_count;
  const std::size_t robot_offset =
      relay_offset + worker_count * scenario.paths.size() * scenario.gateway_count;
  const std::size_t port_count =
      has_daemons ? relay_offset
                  : robot_offset +
                        (plan.has_host_list() ? scenario.robot_count * scenario.paths.size() : 0);

  const auto addresses = plan.has_host_list() ? resolve_hosts(plan.options)
                                              : std::vector{find_loopback_ports(port_count)};
  if (!addresses) {
    return tl::unexpected{addresses.error()};
  }
  plan.is_on_loopback = std::ranges::all_of(*addresses, io::is_loopback);
  plan.barrier_addresses = *addresses;
  const std::uint16_t base_port = addresses->front().port;
  if (base_port + port_count > kPortLimit) {
    return make_error("the run needs {} consecutive ports from {}, and they must be below {}",
                      port_count, base_port, kPortLimit);
  }
  const std::uint16_t first_robot_port = plan.has_host_list() ? base_port + robot_offset : 0;

  plan.robot_block_size = get_robot_block_size(scenario, has_daemons ? 1 : worker_count);
  plan.gateway_addresses.resize(scenario.gateway_count);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const SocketAddress& address = (*addresses)[index];
    const auto gateways = list_share(hosts, index, &Host::runs_gateways, scenario.gateway_count, 1);
    for (const std::uint32_t gateway : gateways) {
      plan.gateway_addresses[gateway] = add_to_port(address, 1 + gateway);
    }
    if (index == plan.options.host_index) {
      plan.local_gateways = gateways;
      plan.local_robots =
          list_share(hosts, index, &Host::runs_robots, scenario.robot_count, plan.robot_block_size);
      if (hosts[index].runs_emulator) {
        plan.local_emulator = plan.emulators.size();
      }
    }
    if (hosts[index].runs_emulator) {
      plan.emulators.push_back(
          {add_to_port(address, relay_offset), worker_count, first_robot_port});
    }
  }
  return plan;
}

}  // namespace

std::size_t RunPlan::count_network_slices() const {
  const std::size_t block_count = (scenario.robot_count - 1) / robot_block_size + 1;
  return options.has_daemons
             ? std::min(emulators.size() * options.emulator_worker_count, block_count)
             : emulators.size();
}

HostPlacement RunPlan::get_local_placement() const {
  HostPlacement placement{has_host_list() ? options.hosts[options.host_index].name : kLocalHostName,
                          local_robots,
                          local_gateways,
                          {}};
  for (std::uint32_t robot = 0; robot < scenario.robot_count; ++robot) {
    if (get_emulator_index(robot) == local_emulator) {
      placement.emulated_robots.push_back(robot);
    }
  }
  return placement;
}

Result<RunPlan> make_run_plan(const scenario::Scenario& scenario,
                              const std::filesystem::path& scenario_path,
                              const TransportPolicy& policy, const RunOptions& options) {
  RunPlan plan{.scenario = scenario, .policy = policy, .options = options};
  if (options.host_index >= plan.get_host_count()) {
    return make_error("host index {} is not less than the number of hosts, {}", options.host_index,
                      plan.get_host_count());
  }
  if (options.has_daemons && !has_constant_list(scenario)) {
    return make_error("{}: only `mpdgram sim` changes or forges gateway lists",
                      scenario_path.string());
  }
  return compute_scenario_checksum(scenario_path).and_then([&](std::uint32_t checksum) {
    plan.scenario_checksum = checksum;
    return place_processes(std::move(plan));
  });
}

}  // namespace mpdgram::runner
