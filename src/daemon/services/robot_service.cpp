#include "api/socket_endpoints.h"
#include "base/error.h"
#include "daemon/channels/udp_port.h"
#include "daemon/clients/client_port.h"
#include "daemon/services/services.h"
#include "daemon/services/supervisor.h"
#include "daemon/status/path_logger.h"
#include "daemon/takeover/lease_memory.h"
#include "daemon/takeover/port_host.h"
#include "daemon/takeover/robot_identity.h"
#include "mpdgram/client.h"
#include "takeover/lease/lease_server.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint64_t kRobotToken = kPortTokenCount;
constexpr std::uint64_t kLeaseTimerToken = kRobotToken + 1;

takeover::LeaseServerConfig make_lease_config(const RobotServiceConfig& config,
                                              const takeover::RobotIdentity& identity) {
  Duration min_lifetime = config.channels.empty() ? kDefaultLifetime : kMaxLifetime;
  for (const ChannelConfig& channel : config.channels) {
    min_lifetime = std::min(min_lifetime, channel.send_options.lifetime);
  }
  const LeaseMemory memory{identity.installation};
  if (const auto id = compute_version_1_installation_id(config.endpoint.state_directory)) {
    memory.import_version_1_record(*id, config.lease.duration);
  }
  return {config.lease,           identity,
          config.endpoint.policy, min_lifetime,
          memory.load_lease(),    std::bind_front(&LeaseMemory::store_lease, memory)};
}

/// Connects a robot's UDP applications to its gateway, and enforces the operator lease.
class RobotService final : public Service, public PeerSender, public DaemonControl {
 public:
  RobotService(const RobotServiceConfig& config, const takeover::RobotIdentity& identity,
               std::unique_ptr<api::InternalRobot> robot, io::Poller& poller, io::Timer timer)
      : config_(config),
        timer_(std::move(timer)),
        robot_(std::move(robot)),
        ports_(*this, poller, PortSet::Peers::single),
        state_{.change_time = robot_->get_time()},
        lease_(make_lease_config(config, identity), *robot_, host_) {
    robot_->set_event_observer(PathLogger{});
    robot_->set_transmission_observer(std::bind_front(&PortSet::record_transmission, &ports_));
  }
  /// The ports' receipts call the endpoint while they are destroyed.
  ~RobotService() override { robot_->set_transmission_observer({}); }

  [[nodiscard]] Result<void> open_ports() {
    return check_all(add_udp_port(ports_, config_.channels),
                     add_client_port(
                         ports_, get_client_socket_path(config_), ipc::PeerKind::gateways,
                         [this](PeerId) { return *robot_->get_peer(latest_event_peer_); }, this));
  }

  void handle_readable(std::uint64_t token) override {
    if (token == kRobotToken || token == kLeaseTimerToken) {
      process_endpoint(
          *robot_,
          [this](const Delivery& delivery) {
            ++arrivals_.arrived;
            lease_.handle_delivery(delivery);
          },
          [this](const Event& event) { handle_event(event); });
      handle_lease_timeout();
      ports_.flush();
    } else {
      ports_.handle_readable(token);
    }
  }

  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    return lease_.send_batch(batch, options);
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override {
    return lease_.get_send_rate();
  }

  Result<void> apply_path_hint(const ipc::PathHint& hint) override {
    const TimePoint now = io::read_host_time();
    if (hint.queued_bytes) {
      return hint.expiry > now ? robot_->report_path_queue(hint.path_name, *hint.queued_bytes)
                               : Result<void>{};
    }
    // An expired hint still replaces the previous one.
    return robot_->hint_path(hint.path_name, hint.priority, hint.is_available,
                             std::clamp(hint.expiry, now, now + kMaxHintLifetime) - now);
  }

  void handle_tick(TimePoint now) override {
    robot_->expire_path_hints();
    lease_.handle_tick(now);
    handle_readable(
        kRobotToken);  // The tick may have closed the endpoint, whose last events are due.
  }

  std::optional<Snapshot> poll_snapshot(TimePoint now) override {
    Snapshot snapshot{now, robot_->get_statistics(), ports_.copy_counters(kOnlyPeer)};
    PeerSnapshot& peer = snapshot.peers.emplace_back(
        extract_gateway_snapshot(snapshot.totals, gateway_name_, state_));
    peer.channels = snapshot.channel_totals;
    peer.operator_name = lease_.get_holder_name();
    peer.connection.send_rate = lease_.get_send_rate();
    peer.takeover = lease_.get_diagnosis(now);
    snapshot.clients = ports_.list_clients();
    snapshot.arrivals = arrivals_;
    snapshot.link_usage = {robot_->sample_link_usage(nullptr).value_or(LinkUsage{})};
    return snapshot;
  }

  void close() override {
    ports_.offer_pending_input();
    lease_.start_shutdown();
    handle_readable(kRobotToken);
  }
  [[nodiscard]] bool is_closed() const override { return robot_->is_closed(); }

 private:
  /// Also rearms the timer, which is readable until then.
  void handle_lease_timeout() {
    if (std::min(timer_expiry_, lease_.get_next_timeout()) == kNever) {
      return;
    }
    const TimePoint now = robot_->get_time();
    lease_.handle_timeout(now);
    if (const TimePoint expiry = lease_.get_next_timeout();
        std::exchange(timer_expiry_, expiry) != expiry) {
      timer_.set_expiry(now, expiry);
    }
  }

  void handle_event(const Event& event) {
    const std::string& gateway_name = robot_->get_peer(event.peer)->name;
    state_.handle_event(event, gateway_name);
    arrivals_.handle_event(event);
    if (std::holds_alternative<Connected>(event.detail)) {
      gateway_name_ = gateway_name;
    }
    latest_event_peer_ = event.peer;
    lease_.handle_event(event);
  }

  const RobotServiceConfig& config_;
  io::Timer timer_;
  TimePoint timer_expiry_ = kNever;
  std::unique_ptr<api::InternalRobot> robot_;
  PortSet ports_;
  ConnectionSnapshot state_;
  ArrivalCounters arrivals_;
  std::string gateway_name_ = "-";  ///< Of the latest connection.
  PeerId latest_event_peer_{};
  PortHost host_{ports_, ports_.get_counters(kOnlyPeer)};
  takeover::LeaseServer lease_;
};

}  // namespace

Result<void> run_robot(const RobotServiceConfig& config) {
  auto supervisor = Supervisor::open(DaemonRole::robot, 1);
  auto robot = api::open_socket_robot(config.endpoint, io::Clock{});
  auto timer = io::Timer::open();
  return check_all(supervisor, robot, timer)
      .and_then([&] { return make_robot_identity(config.endpoint.state_directory); })
      .and_then([&](const takeover::RobotIdentity& identity) {
        Worker& worker = supervisor->get_worker(0);
        const int descriptor = (*robot)->get_descriptor();
        const int timer_descriptor = timer->get_descriptor();
        auto service = std::make_unique<RobotService>(config, identity, std::move(*robot),
                                                      worker.get_poller(), std::move(*timer));
        return check_all(service->open_ports(),
                         worker.get_poller().add_descriptor(descriptor, kRobotToken),
                         worker.get_poller().add_descriptor(timer_descriptor, kLeaseTimerToken))
            .map([&] { worker.set_service(std::move(service)); });
      })
      .and_then([&] {
        return supervisor->run_workers(make_supervisor_options(DaemonRole::robot, config));
      });
}

}  // namespace mpdgram::daemon
