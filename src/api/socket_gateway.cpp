#include <fcntl.h>

#include "api/adapter.h"
#include "api/config_validation.h"
#include "api/socket_endpoints.h"
#include "base/error.h"
#include "runtime/driver/openssl_check.h"
#include "runtime/driver/socket_driver.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/driver/worker_sockets.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/cpu_quota.h"
#include "runtime/io/resolver.h"

namespace mpdgram {
namespace api {
namespace {

/// A pass reads packets, answers them and delivers them. With this many, their connections are
/// still in the L2 cache for the second and third step (journal/gateway-overload.md).
constexpr std::size_t kMaxPacketsPerPass = 64;

Result<gateway::GatewayCoreConfig> make_core_config(const GatewayConfig& config,
                                                    const SocketAddress& listen_address,
                                                    const gateway::SharedPeerDirectory& directory) {
  gateway::GatewayCoreConfig core_config{.private_keys = config.previous_private_keys,
                                         .max_connections = config.max_connections,
                                         .policy = config.policy};
  core_config.private_keys.insert(core_config.private_keys.begin(), config.private_key);
  for (const std::string& text : config.advertised_addresses) {
    auto address = parse_ip_address(text);
    if (!address) {
      return make_error("advertised address {}", address.error().message);
    }
    address->port = listen_address.port;
    core_config.advertised_addresses.push_back(*address);
  }
  const Result<gateway::SharedPeerDirectory> peers =
      directory ? directory : gateway::PeerDirectory{}.replace_peers(config.robots);
  return peers.map([&](const gateway::SharedPeerDirectory& shared_directory) {
    core_config.directory = shared_directory;
    return core_config;
  });
}

Result<std::vector<io::FileDescriptor>> duplicate_descriptors(
    const std::vector<io::UdpSocket>& sockets) {
  std::vector<io::FileDescriptor> duplicates;
  for (const io::UdpSocket& socket : sockets) {
    if (!duplicates.emplace_back(fcntl(socket.get_descriptor(), F_DUPFD_CLOEXEC, 0)).is_open()) {
      return io::make_system_error("cannot duplicate a socket descriptor");
    }
    duplicates.back().withhold_from_children();
  }
  return duplicates;
}

Result<std::unique_ptr<InternalGateway>> open_worker(const GatewayConfig& config,
                                                     const gateway::GatewayCoreConfig& core_config,
                                                     const driver::SharedFiles& files,
                                                     io::UdpSocket socket, const io::Clock& clock,
                                                     driver::ThreadLink* link) {
  auto random = std::make_unique<driver::SystemRandomSource>();
  auto core_owner = gateway::make_gateway_core(clock.get_time(), core_config, *random);
  auto resources = driver::open_driver_resources(files, {.state_directory = config.state_directory,
                                                         .role = log::Role::gateway,
                                                         .worker_index = core_config.worker_index,
                                                         .retention = config.log_retention});
  return check_all(core_owner, resources).and_then([&] {
    gateway::GatewayCore& core = **core_owner;
    const SocketAddress listen_address = socket.get_local_address();
    const driver::DriverOptions options{
        .clock = clock,
        .needs_wall_clock = config.policy.stated_clock_error.has_value(),
        .cpu_quota =
            std::min(io::read_cpu_quota() / static_cast<double>(core_config.worker_count), 1.0),
        .max_packets_per_pass = kMaxPacketsPerPass,
        .thread_link = link};
    if (link != nullptr) {
      link->socket_descriptor = socket.get_descriptor();
    }
    auto driver = std::make_unique<driver::SocketDriver>(std::move(random), std::move(*core_owner),
                                                         std::move(*resources), options);
    const auto open_send_socket = [worker_count = core_config.worker_count,
                                   dscp = config.policy.dscp](const io::UdpSocket& member) {
      return driver::open_group_socket(member, worker_count, dscp);
    };
    return driver->get_sockets().add_socket(PathId{}, std::move(socket), open_send_socket).map([&] {
      driver->process();
      return make_gateway_adapter(core, listen_address, std::move(driver),
                                  membership::get_fleet_identity(config));
    });
  });
}

}  // namespace

Result<std::vector<std::unique_ptr<InternalGateway>>> open_socket_gateways(
    const GatewayConfig& config, std::size_t worker_count, const io::Clock& clock,
    const gateway::SharedPeerDirectory& directory, std::span<driver::ThreadLink* const> links) {
  if (const auto valid =
          check_all(driver::check_openssl_algorithms(), validate_endpoint_config(config));
      !valid) {
    return tl::unexpected{valid.error()};
  }
  auto sockets = io::resolve_address(config.listen).and_then([&](const SocketAddress& address) {
    return driver::open_worker_sockets(address, worker_count, config.policy.dscp);
  });
  if (!sockets) {
    return tl::unexpected{sockets.error()};
  }
  auto core_config = make_core_config(config, sockets->front().get_local_address(), directory);
  auto files = core_config.and_then([&](const gateway::GatewayCoreConfig& core) {
    return driver::open_shared_files(config.state_directory, config.capture_file,
                                     core.private_keys);
  });
  auto duplicates = duplicate_descriptors(*sockets);
  if (const auto valid = check_all(core_config, files, duplicates); !valid) {
    return tl::unexpected{valid.error()};
  }
  const auto epoch_history = driver::EpochHistoryFile::open(config.state_directory);
  if (!epoch_history) {
    return tl::unexpected{epoch_history.error()};
  }
  files->epoch_history = *epoch_history;
  core_config->epoch_history = epoch_history->get();
  files->worker_sockets = std::make_shared<std::vector<io::FileDescriptor>>(std::move(*duplicates));
  core_config->worker_count = worker_count;
  core_config->monitors = std::make_shared<gateway::SharedMonitors>();
  std::vector<std::unique_ptr<InternalGateway>> workers;
  for (io::UdpSocket& socket : *sockets) {
    core_config->worker_index = workers.size();
    auto worker = open_worker(config, *core_config, *files, std::move(socket), clock,
                              links.empty() ? nullptr : links[workers.size()]);
    if (!worker) {
      return tl::unexpected{worker.error()};
    }
    workers.push_back(std::move(*worker));
  }
  return workers;
}

}  // namespace api

Result<std::vector<std::unique_ptr<Gateway>>> open_gateway_workers(const GatewayConfig& config,
                                                                   std::size_t worker_count) {
  return io::catch_exhaustion([&] {
           return api::open_socket_gateways(api::resolve_state_directory(config), worker_count,
                                            io::Clock{});
         })
      .map([](auto workers) {
        return std::vector<std::unique_ptr<Gateway>>{std::move_iterator{workers.begin()},
                                                     std::move_iterator{workers.end()}};
      });
}

Result<std::unique_ptr<Gateway>> open_gateway(const GatewayConfig& config) {
  return open_gateway_workers(config, 1).map(
      [](auto workers) { return std::move(workers.front()); });
}

}  // namespace mpdgram
