#include <algorithm>

#include "base/error.h"
#include "daemon/channels/udp_port.h"
#include "daemon/common/logging.h"
#include "daemon/services/services.h"
#include "daemon/services/supervisor.h"
#include "daemon/status/path_logger.h"
#include "daemon/takeover/lease.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint64_t kRobotToken = kPortTokenCount;
constexpr Duration kPathLogInterval = std::chrono::seconds{1};

/// Connects a robot's UDP applications to its gateway, and enforces the operator lease.
class RobotService final : public Service, public PeerSender {
 public:
  RobotService(const RobotServiceConfig& config, std::unique_ptr<Robot> robot, io::Poller& poller)
      : config_(config),
        robot_(std::move(robot)),
        ports_(*this, poller, PortSet::Peers::single),
        state_{.change_time = robot_->get_time()},
        lease_(config.lease_duration) {}

  [[nodiscard]] Result<void> open_ports() { return add_udp_port(ports_, config_.channels); }

  void handle_readable(std::uint64_t token) override {
    if (token == kRobotToken) {
      process_endpoint(
          *robot_, [this](const Delivery& delivery) { handle_delivery(delivery); },
          [this](const Event& event) { handle_event(event); });
      ports_.flush();
    } else {
      ports_.handle_readable(token);
    }
  }

  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    return robot_->send_batch(batch, options);
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override {
    return robot_->get_send_rate();
  }
  [[nodiscard]] std::size_t get_max_payload_size(PeerId /*peer*/) const override {
    return find_max_payload_size(*robot_);
  }

  void handle_tick(TimePoint now) override {
    apply_lease_policy(now);
    if (now >= path_log_time_) {
      path_logger_.log_changes(get_snapshot(now).peers.front().connection.paths);
      path_log_time_ = now + kPathLogInterval;
    }
  }

  [[nodiscard]] Snapshot get_snapshot(TimePoint now) const override {
    Snapshot snapshot{now, robot_->get_statistics(), ports_.copy_counters(kOnlyPeer)};
    PeerSnapshot& peer = snapshot.peers.emplace_back(
        extract_gateway_snapshot(snapshot.totals, gateway_name_, state_));
    peer.channels = snapshot.channel_totals;
    peer.operator_name = lease_.get_status(now).operator_name;
    return snapshot;
  }

  void close() override {
    path_log_time_ = TimePoint::max();
    robot_->close();
    handle_readable(kRobotToken);
  }
  [[nodiscard]] bool is_closed() const override { return robot_->is_closed(); }

 private:
  void handle_event(const Event& event) {
    const std::string& gateway_name = robot_->get_peer(event.peer)->name;
    state_.handle_event(event, gateway_name);
    ports_.handle_event(event, gateway_name);
    if (std::holds_alternative<Connected>(event.detail)) {
      gateway_name_ = gateway_name;
      if (const TimePoint now = robot_->get_time(); lease_.is_held(now)) {
        send_lease_status(now);
      }
    }
  }

  void handle_delivery(const Delivery& delivery) {
    const TimePoint now = robot_->get_time();
    if (delivery.channel != kControlChannel) {
      write_command(!lease_.is_held(now), delivery, gateway_name_);
    } else if (const auto command = decode_message_as<Command>(delivery.payload)) {
      Delivery unwrapped = delivery;
      unwrapped.channel = command->channel;
      unwrapped.payload = command->payload;
      write_command(lease_.is_held_by(now, command->session), unwrapped,
                    lease_.get_status(now).operator_name);
    } else if (const auto request = decode_message_as<LeaseRequest>(delivery.payload)) {
      delivery.receipt.confirm();
      lease_.handle_request(now, delivery.capture_time, *request);
      apply_lease_policy(now);
      send_lease_status(now);
    } else if (decode_message_as<RelayedGap>(delivery.payload)) {
      delivery.receipt.confirm();
      ports_.handle_event({delivery.peer, delivery.epoch, Gap{delivery.sequence, 1}},
                          gateway_name_);
    }
  }

  void write_command(bool is_permitted, const Delivery& delivery, std::string_view sender_name) {
    if (is_permitted) {
      ports_.write_delivery(delivery, sender_name);
    } else {
      ports_.reject_without_lease(kOnlyPeer, {&delivery.payload, 1});
    }
  }

  void send_lease_status(TimePoint now) {
    ControlBuffer buffer;
    // A refused status is replaced by the answer to the operator's next request.
    (void)robot_->send(encode_control_message(lease_.get_status(now), buffer), kControlSendOptions);
  }

  /// Sets the profile and the weight that belong to the lease's current holder.
  void apply_lease_policy(TimePoint now) {
    const std::string_view holder = lease_.get_status(now).operator_name;
    if (holder == policy_holder_) {
      return;
    }
    if (!policy_holder_.empty()) {
      log_message(LogLevel::info, "the lease of operator {} ended", policy_holder_);
    }
    policy_holder_ = holder;
    TransportPolicy policy = config_.endpoint.policy;
    if (!holder.empty()) {
      log_message(LogLevel::info, "operator {} acquired the lease", holder);
      policy = make_lease_policy(policy, config_.lease_weight);
    }
    robot_->set_profile(policy.profile);
    (void)robot_->set_weight(policy.weight);  // The settings limit both weights to valid values.
  }

  const RobotServiceConfig& config_;
  std::unique_ptr<Robot> robot_;
  PortSet ports_;
  ConnectionState state_;
  std::string gateway_name_ = "-";  ///< Of the latest connection.
  Lease lease_;
  std::string policy_holder_;  ///< The holder that apply_lease_policy last saw.
  PathLogger path_logger_;
  TimePoint path_log_time_ = robot_->get_time() + kPathLogInterval;
};

}  // namespace

Result<void> run_robot(const RobotServiceConfig& config) {
  auto supervisor = Supervisor::open(1);
  auto robot = open_robot(config.endpoint);
  return check_all(supervisor, robot)
      .and_then([&] {
        Worker& worker = supervisor->get_worker(0);
        const int descriptor = (*robot)->get_descriptor();
        auto service =
            std::make_unique<RobotService>(config, std::move(*robot), worker.get_poller());
        return check_all(service->open_ports(),
                         worker.get_poller().add_descriptor(descriptor, kRobotToken))
            .map([&] { worker.set_service(std::move(service)); });
      })
      .and_then([&] {
        return supervisor->run_workers(make_supervisor_options(DaemonRole::robot, config));
      });
}

}  // namespace mpdgram::daemon
