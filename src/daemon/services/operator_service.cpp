#include <algorithm>

#include "base/error.h"
#include "daemon/channels/udp_port.h"
#include "daemon/clients/client_port.h"
#include "daemon/services/services.h"
#include "daemon/services/supervisor.h"
#include "daemon/takeover/gateway_links.h"
#include "daemon/takeover/port_host.h"
#include "daemon/takeover/stream_epoch_store.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/log/state_lock.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint64_t kTakeoverTimerToken = kPortTokenCount;
constexpr std::uint64_t kFirstLinkToken = kTakeoverTimerToken + 1;

takeover::TakeoverConfig make_takeover_config(const OperatorServiceConfig& config,
                                              StreamEpochStore& epoch_store) {
  Duration max_lifetime = config.channels.empty() ? kMaxLifetime : kMinLifetime;
  for (const ChannelConfig& channel : config.channels) {
    max_lifetime = std::max(max_lifetime, channel.send_options.lifetime);
  }
  return {
      config.robot_name,        takeover::SessionId{driver::SystemRandomSource{}.draw_integer()},
      config.acquire_timeout,   max_lifetime,
      epoch_store.load_epoch(), std::bind_front(&StreamEpochStore::store_epoch, &epoch_store)};
}

/// Connects an operator's applications to one robot, through whichever gateway has the robot.
class OperatorService final : public Service, public PeerSender {
 public:
  OperatorService(const OperatorServiceConfig& config, io::Poller& poller, io::Timer timer)
      : timer_(std::move(timer)),
        links_(poller, kFirstLinkToken, takeover_),
        ports_(*this, poller, PortSet::Peers::single),
        epoch_store_(config.endpoint, config.robot_name),
        takeover_(io::read_host_time(), make_takeover_config(config, epoch_store_), host_) {}

  [[nodiscard]] Result<void> open_sockets(const OperatorServiceConfig& config, io::Poller& poller) {
    return check_all(
               poller.add_descriptor(timer_.get_descriptor(), kTakeoverTimerToken),
               add_udp_port(ports_, config.channels),
               add_client_port(ports_, get_client_socket_path(config), ipc::PeerKind::leased_robot,
                               [robot = Peer{config.robot_name}](PeerId) { return robot; }))
        .and_then([&] { return links_.open_links(config.endpoint); });
  }

  void handle_readable(std::uint64_t token) override {
    if (token < kPortTokenCount) {
      ports_.handle_readable(token);
      takeover_.announce_readers();
      return;
    }
    if (token == kTakeoverTimerToken) {
      takeover_.handle_timeout(io::read_host_time());
    } else {
      process_link(links_.get_link(token));
    }
    if (const TimePoint expiry = takeover_.get_next_timeout();
        std::exchange(timer_expiry_, expiry) != expiry) {
      timer_.set_expiry(io::read_host_time(), expiry);
    }
    ports_.flush();
  }

  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    // A larger batch is refused, and its entries would evict those of transmitted commands.
    const std::size_t entry_count = batch.size() <= kMaxBatchSize ? batch.size() : 0;
    DatagramPosition position = takeover_.get_next_command_position();
    for (std::size_t index = 0; index < entry_count; ++index, position.sequence += 1) {
      ports_.record_transmission(advance_token(options.token, index), position);
    }
    const SendResult result = takeover_.send_commands(batch, options);
    if (!result) {
      // The next command gets the same number. The newest entry goes first, which frees its slot.
      for (std::size_t count = entry_count; count > 0; --count) {
        ports_.record_transmission(advance_token(options.token, count - 1), {});
      }
    }
    return result;
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override {
    return takeover_.get_main_link().endpoint.get_send_rate();
  }

  void handle_tick(TimePoint now) override {
    takeover_.handle_tick(now);
    ports_.flush();
    if (!is_closing_) {
      links_.update_links(now);
    }
    if (takeover_.get_lease().is_finished() && !std::exchange(is_closing_, true)) {
      for (const auto& [token, link] : links_) {
        link.endpoint->close();
        handle_readable(token);  // Without a connection, it is closed with its last events unread.
      }
    }
  }

  std::optional<Snapshot> poll_snapshot(TimePoint now) override {
    Snapshot snapshot{.time = now, .channel_totals = ports_.copy_counters(kOnlyPeer)};
    snapshot.clients = ports_.list_clients();
    snapshot.arrivals = arrivals_;
    for (const auto& [token, link] : links_) {
      Statistics statistics = link.endpoint->get_statistics();
      PeerSnapshot& peer = snapshot.peers.emplace_back(
          extract_gateway_snapshot(statistics, link.link->name, link.state));
      if (link.link == &takeover_.get_main_link()) {
        peer.channels = snapshot.channel_totals;
        peer.operator_name = takeover_.get_lease().get_holder_name();
        peer.takeover = takeover_.get_diagnosis(now);
      } else if (!link.is_listed && !link.state.is_connected) {
        snapshot.peers.pop_back();  // A gateway that was removed from the fleet is no fault.
      }
      add_totals(snapshot.totals, statistics);
    }
    return snapshot;
  }

  void close() override { takeover_.release_lease(io::read_host_time()); }
  [[nodiscard]] bool is_closed() const override {
    return std::ranges::all_of(
        links_, [](const auto& entry) { return entry.second.endpoint->is_closed(); });
  }
  [[nodiscard]] Result<void> get_result() const { return takeover_.get_lease().get_result(); }

 private:
  void process_link(GatewayLink& link) {
    process_endpoint(
        *link.endpoint,
        [&](const Delivery& delivery) {
          ++arrivals_.arrived;
          takeover_.handle_delivery(*link.link, delivery);
        },
        [&](const Event& event) {
          takeover_.handle_event(*link.link, event);
          link.state.handle_event(event, link.link->name);
          arrivals_.handle_event(event);
        });
  }

  io::Timer timer_;
  TimePoint timer_expiry_ = kNever;
  GatewayLinks links_;
  ArrivalCounters arrivals_;
  PortSet ports_;
  PortHost host_{ports_, ports_.get_counters(kOnlyPeer)};
  StreamEpochStore epoch_store_;
  takeover::TakeoverClient takeover_;
  bool is_closing_ = false;
};

}  // namespace

Result<void> run_operator(const OperatorServiceConfig& config) {
  const auto lock = log::lock_state_directory(config.endpoint.state_directory);
  auto supervisor = Supervisor::open(DaemonRole::operator_station, 1);
  auto timer = io::Timer::open();
  return check_all(lock, supervisor, timer).and_then([&] {
    Worker& worker = supervisor->get_worker(0);
    auto service =
        std::make_unique<OperatorService>(config, worker.get_poller(), std::move(*timer));
    OperatorService& running_service = *service;
    worker.set_service(std::move(service));
    return running_service.open_sockets(config, worker.get_poller())
        .and_then([&] {
          return supervisor->run_workers(
              make_supervisor_options(DaemonRole::operator_station, config));
        })
        .and_then([&] { return running_service.get_result(); });
  });
}

}  // namespace mpdgram::daemon
