#include <algorithm>

#include "api/socket_endpoints.h"
#include "base/error.h"
#include "daemon/channels/udp_port.h"
#include "daemon/clients/client_port.h"
#include "daemon/services/services.h"
#include "daemon/services/supervisor.h"
#include "daemon/takeover/link_monitor.h"
#include "daemon/takeover/port_host.h"
#include "daemon/takeover/stream_epoch_store.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/io/background_thread.h"
#include "runtime/log/log_config.h"
#include "runtime/log/state_lock.h"
#include "takeover/lease_policy.h"
#include "takeover/operator/takeover_client.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint64_t kTakeoverTimerToken = kPortTokenCount;
constexpr std::uint64_t kEndpointToken = kTakeoverTimerToken + 1;

/// Release 0.4.0 and earlier kept a log per gateway.
void delete_expired_link_segments(const RobotConfig& config) {
  std::error_code error;
  for (std::size_t index = 0;; ++index) {
    const auto directory = config.state_directory / fmt::format("gateway-{}", index);
    if (!config.log_retention || !exists(directory, error)) {
      return;
    }
    log::Retention{directory / log::kLogDirectoryName, *config.log_retention,
                   std::make_shared<log::SegmentWriteTimes>()}
        .delete_expired_segments(io::read_host_time(), std::chrono::system_clock::now());
  }
}

Result<std::unique_ptr<api::InternalStation>> open_station(RobotConfig config) {
  config.policy = takeover::make_lease_policy(config.policy);  // Both legs have precedence.
  return api::open_socket_station(config, io::Clock{});
}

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
  OperatorService(const OperatorServiceConfig& config, io::Poller& poller, io::Timer timer,
                  std::unique_ptr<api::InternalStation> station)
      : timer_(std::move(timer)),
        station_(std::move(station)),
        ports_(*this, poller, PortSet::Peers::single),
        epoch_store_(config.endpoint, config.robot_name),
        takeover_(io::read_host_time(), make_takeover_config(config, epoch_store_), *station_,
                  host_) {
    // A client learns the position of a command in its takeover, not in a connection.
    station_->set_transmission_observer(
        [](SendToken token, const DatagramPosition& /*position*/, SendId send_id) {
          return make_logged_send_id(token, send_id);
        });
  }

  [[nodiscard]] Result<void> open_sockets(const OperatorServiceConfig& config, io::Poller& poller) {
    return check_all(
        poller.add_descriptor(timer_.get_descriptor(), kTakeoverTimerToken),
        poller.add_descriptor(station_->get_descriptor(), kEndpointToken),
        add_udp_port(ports_, config.channels),
        add_client_port(ports_, get_client_socket_path(config), ipc::PeerKind::leased_robot,
                        [robot = Peer{config.robot_name}](PeerId) { return robot; }));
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
      process_station();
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
    if (takeover_.get_lease().is_finished() && !std::exchange(is_closing_, true)) {
      station_->close();
      handle_readable(kEndpointToken);  // Without a connection, its last events are due now.
    }
  }

  std::optional<Snapshot> poll_snapshot(TimePoint now) override {
    Snapshot snapshot = links_.make_snapshot(now);
    snapshot.channel_totals = ports_.copy_counters(kOnlyPeer);
    snapshot.clients = ports_.list_clients();
    LinkId link{};
    for (PeerSnapshot& peer : std::exchange(snapshot.peers, {})) {
      const bool is_main = link == takeover_.get_main_link().endpoint.get_id();
      if (is_main) {
        peer.channels = snapshot.channel_totals;
        peer.operator_name = takeover_.get_lease().get_holder_name();
        peer.takeover = takeover_.get_diagnosis(now);
      }
      if (is_main || !links_.is_removed(link)) {
        snapshot.peers.push_back(std::move(peer));
      }
      link = LinkId{static_cast<std::uint32_t>(link) + 1};
    }
    return snapshot;
  }

  void close() override { takeover_.release_lease(io::read_host_time()); }
  [[nodiscard]] bool is_closed() const override { return station_->is_closed(); }
  [[nodiscard]] Result<void> get_result() const { return takeover_.get_lease().get_result(); }

 private:
  void process_station() {
    process_endpoint(
        *station_,
        [&](const Delivery& delivery) {
          links_.handle_delivery();
          takeover_.handle_delivery(delivery);
        },
        [&](const Event& event) {
          takeover_.handle_event(event);
          links_.handle_event(event);
        });
  }

  io::Timer timer_;
  TimePoint timer_expiry_ = kNever;
  std::unique_ptr<api::InternalStation> station_;
  LinkMonitor links_{*station_};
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
  auto station =
      check_all(lock, supervisor, timer).and_then([&] { return open_station(config.endpoint); });
  return check_all(station).and_then([&] {
    const std::jthread retention_thread =
        io::start_background_thread([&config] { delete_expired_link_segments(config.endpoint); });
    Worker& worker = supervisor->get_worker(0);
    auto service = std::make_unique<OperatorService>(config, worker.get_poller(), std::move(*timer),
                                                     std::move(*station));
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
