// Assembles a gateway process from its workers.

#include <sys/resource.h>

#include <algorithm>

#include "api/socket_endpoints.h"
#include "base/error.h"
#include "daemon/common/logging.h"
#include "daemon/config/gateway_list_file.h"
#include "daemon/config/peer_file.h"
#include "daemon/config/peer_reloader.h"
#include "daemon/services/gateway_service.h"
#include "daemon/services/services.h"
#include "daemon/services/supervisor.h"
#include "runtime/io/heap.h"
#include "runtime/io/parallel.h"

namespace mpdgram::daemon {
namespace {

/// For everything but the channels' sockets.
constexpr std::size_t kReservedDescriptorCount = 32;
/// 19 while idle, 1 for a log segment, 1 for a client, and 4 while another client attaches.
constexpr std::size_t kReservedDescriptorsPerWorker = 25;

/// Returns how many descriptors are left for local clients. One client's are among the reserved.
Result<std::size_t> reserve_descriptors(const GatewayServiceConfig& config,
                                        const std::vector<Peer>& peers) {
  const std::size_t robot_count =
      std::min(count_robots(peers), config.endpoint.max_connections * config.worker_count);
  const std::size_t required_count = robot_count * config.channels.size() +
                                     config.worker_count * kReservedDescriptorsPerWorker +
                                     kReservedDescriptorCount;
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur < required_count) {
    return make_error(
        "{} robots with {} channels need {} file descriptors, but the limit is {}; raise it "
        "(ulimit -n, or LimitNOFILE in systemd) or lower --max-connections",
        robot_count, config.channels.size(), required_count, limit.rlim_cur);
  }
  io::reserve_descriptors(required_count);
  return limit.rlim_cur - required_count + config.worker_count;
}

ResourceAmounts compute_capacity(const GatewayServiceConfig& config) {
  const auto core_count =
      static_cast<double>(std::min(config.worker_count, count_usable_processors()));
  return {std::min(core_count, io::read_cpu_quota()),
          static_cast<double>(config.worker_count) *
              static_cast<double>(config.endpoint.max_connections)};
}

class GatewayDaemon {
 public:
  /// If a thread cannot start, `supervisor` keeps its workers, to which the endpoints refer.
  GatewayDaemon(const GatewayServiceConfig& config, gateway::SharedPeerDirectory directory,
                Supervisor&& supervisor)
      : context_{config, SharedChannelState{config.endpoint.state_directory}},
        peers_(std::move(directory)),
        reloader_(config.robots_path, config.operators_path, config.endpoint.robots,
                  [this](const auto& peers) { return divide_descriptors(peers); }),
        issuer_reloader_(config.issuers),
        list_reloader_(config.gateways_path, membership::get_fleet_identity(config.endpoint),
                       config.gateway_list),
        supervisor_(std::move(supervisor)) {
    if (config.gateway_list) {
      update_layout(*config.gateway_list);
    }
  }

  Result<void> run_workers(std::vector<std::unique_ptr<api::InternalGateway>> gateways) {
    const GatewayServiceConfig& config = context_.config;
    const SocketAddress listen_address = gateways.front()->get_listen_address();
    Result<void> result;
    context_.channels.ports.assign_ports(config.endpoint.robots, config.channels);
    result = result.and_then([this] { return open_client_listener(); });
    for (auto& gateway : gateways) {
      result = result.and_then([&] { return add_service(std::move(gateway)); });
    }
    if (!result) {
      return result;
    }
    log_message(LogLevel::info, "listening on {} for {} robots", to_string(listen_address),
                count_robots(config.endpoint.robots));
    SupervisorOptions options = make_supervisor_options(DaemonRole::gateway, config);
    options.identity.listen_address = listen_address;
    options.maintain_files = [this](bool is_requested) { return maintain_files(is_requested); };
    options.describe_gateway = [this] { return GatewayDescription{peers_, layout_, capacity_}; };
    options.close_history = context_.closes;
    return supervisor_.run_workers(options);
  }

 private:
  Result<void> divide_descriptors(const std::vector<Peer>& peers) const {
    return reserve_descriptors(context_.config, peers).map([this](std::size_t spare_count) {
      if (context_.clients) {
        context_.clients->set_descriptor_budget(spare_count);
      }
    });
  }

  void update_layout(const membership::SignedList& list) {
    const GatewayConfig& endpoint = context_.config.endpoint;
    std::vector<PublicKey> keys{derive_public_key(endpoint.private_key)};
    std::ranges::transform(endpoint.previous_private_keys, std::back_inserter(keys),
                           derive_public_key);
    layout_ = make_zone_layout(list.content, keys);
  }

  Result<void> open_client_listener() {
    const GatewayServiceConfig& config = context_.config;
    return ClientListener::open(get_client_socket_path(config), config.worker_count,
                                ipc::PeerKind::robots)
        .map([this](auto listener) { context_.clients = std::move(listener); })
        .and_then([&] { return divide_descriptors(config.endpoint.robots); });
  }

  Result<void> add_service(std::unique_ptr<api::InternalGateway> gateway) {
    return RelayMailbox::open(takeover::kWorkerQueueCapacity).and_then([&](auto mailbox) {
      context_.relay.mailboxes.push_back(std::move(mailbox));
      Worker& worker = supervisor_.get_worker(services_.size());
      auto service = std::make_unique<GatewayService>(context_, services_.size(),
                                                      std::move(gateway), worker.get_poller());
      services_.push_back(service.get());
      service->set_credential_verifier(issuer_reloader_.make_verifier());
      if (context_.config.gateway_list) {
        service->set_gateway_list(*context_.config.gateway_list);
      }
      worker.set_service(std::move(service));
      return services_.back()->add_descriptors();
    });
  }

  FileErrors maintain_files(bool is_reload_requested) {
    if (auto peers = reloader_.poll_peers(is_reload_requested)) {
      context_.channels.ports.assign_ports(*peers, context_.config.channels);
      // The reloader has rejected what replace_peers would.
      const auto previous = std::exchange(peers_, peers_->replace_peers(*peers).value());
      const auto changes =
          std::make_shared<const std::vector<gateway::PeerChange>>(peers_->list_changes(*previous));
      for (std::size_t index = 0; index < services_.size(); ++index) {
        supervisor_.get_worker(index).post_sliced_task([service = services_[index],
                                                        directory = peers_, changes,
                                                        rest = std::span{*changes}]() mutable {
          rest = service->change_peers(directory, rest);
          return rest.empty();
        });
      }
    }
    issuer_reloader_.poll_file(is_reload_requested, [this] {
      const auto verifier = issuer_reloader_.make_verifier();
      for (std::size_t index = 0; index < services_.size(); ++index) {
        supervisor_.get_worker(index).post_task(
            [service = services_[index], verifier] { service->set_credential_verifier(verifier); });
      }
    });
    if (const auto list = list_reloader_.poll_list(is_reload_requested)) {
      update_layout(*list);
      for (std::size_t index = 0; index < services_.size(); ++index) {
        supervisor_.get_worker(index).post_task(
            [service = services_[index], list] { service->set_gateway_list(*list); });
      }
    }
    return {.reload = join_errors(
                {reloader_.get_error(), issuer_reloader_.get_error(), list_reloader_.get_error()}),
            .saved_ports = context_.channels.ports.get_save_error()};
  }

  GatewayContext context_;
  gateway::SharedPeerDirectory peers_;  ///< As posted to the workers.
  ZoneLayout layout_;
  ResourceAmounts capacity_ = compute_capacity(context_.config);
  PeerReloader reloader_;
  IssuerReloader issuer_reloader_;
  GatewayListReloader list_reloader_;
  Supervisor supervisor_;
  std::vector<GatewayService*> services_;  ///< Owned by the supervisor's workers.
};

}  // namespace

Result<void> run_gateway(const GatewayServiceConfig& config) {
  io::limit_heap_block_size();  // A reload of 100,000 keys has large temporary tables.
  return Supervisor::open(DaemonRole::gateway, config.worker_count)
      .and_then([&](Supervisor supervisor) {
        auto peers = gateway::PeerDirectory{}.replace_peers(config.endpoint.robots);
        return check_all(peers, reserve_descriptors(config, config.endpoint.robots))
            .and_then([&] {
              std::vector<driver::ThreadLink*> links;
              while (links.size() < config.worker_count) {
                links.push_back(&supervisor.get_worker(links.size()).get_link());
              }
              return api::open_socket_gateways(config.endpoint, config.worker_count, io::Clock{},
                                               *peers, links);
            })
            .and_then([&](auto gateways) {
              return GatewayDaemon{config, std::move(*peers), std::move(supervisor)}.run_workers(
                  std::move(gateways));
            });
      });
}

}  // namespace mpdgram::daemon
