#include <algorithm>

#include "base/error.h"
#include "daemon/channels/udp_port.h"
#include "daemon/services/services.h"
#include "daemon/services/supervisor.h"
#include "daemon/takeover/lease_client.h"
#include "daemon/takeover/relay_receiver.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/log/state_lock.h"

namespace mpdgram::daemon {
namespace {

/// The token of an endpoint is this plus the index of its gateway.
constexpr std::uint64_t kFirstEndpointToken = kPortTokenCount;

/// An operator's connection to one gateway.
struct GatewayLink {
  std::unique_ptr<Robot> endpoint;
  std::string name;
  ConnectionState state;
  bool is_robot_unknown = false;
};

/// Connects an operator's UDP applications to one robot. It keeps a connection to every gateway,
/// and uses the one through which the robot last answered.
class OperatorService final : public Service, public PeerSender {
 public:
  OperatorService(const OperatorServiceConfig& config, std::vector<GatewayLink> links,
                  io::Poller& poller)
      : robot_name_(config.robot_name),
        links_(std::move(links)),
        ports_(*this, poller, PortSet::Peers::single),
        lease_(SessionId{runtime::SystemRandomSource{}.draw_integer()}, robot_name_,
               io::read_host_time() + config.acquire_timeout) {}

  [[nodiscard]] Result<void> open_ports(const OperatorServiceConfig& config) {
    return add_udp_port(ports_, config.channels);
  }

  void handle_readable(std::uint64_t token) override {
    if (token < kFirstEndpointToken) {
      ports_.handle_readable(token);
      return;
    }
    GatewayLink& link = links_[token - kFirstEndpointToken];
    process_endpoint(
        *link.endpoint, [&](const Delivery& delivery) { handle_delivery(link, delivery); },
        [&](const Event& event) { handle_event(link, event); });
    ports_.flush();
  }

  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    return send_commands(batch, options);
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override {
    return robot_link_ != nullptr ? robot_link_->endpoint->get_send_rate() : SendRate{};
  }
  [[nodiscard]] std::size_t get_max_payload_size(PeerId /*peer*/) const override {
    ControlBuffer buffer;
    const GatewayLink& link = robot_link_ != nullptr ? *robot_link_ : links_.front();
    return find_max_payload_size(*link.endpoint) - encode_control_message(Command{}, buffer).size();
  }

  void handle_tick(TimePoint now) override {
    lease_.handle_tick(now, get_silence_cause());
    if (now > silence_time_ && std::exchange(is_robot_reachable_, false)) {
      write_reachability();
      ports_.flush();
    }
    const bool must_close = lease_.is_finished() && !std::exchange(is_closing_, true);
    for (GatewayLink& link : links_) {
      send_request(link);
      if (must_close) {
        link.endpoint->close();
      }
    }
  }

  [[nodiscard]] Snapshot get_snapshot(TimePoint now) const override {
    Snapshot snapshot{.time = now, .channel_totals = ports_.copy_counters(kOnlyPeer)};
    for (const GatewayLink& link : links_) {
      Statistics statistics = link.endpoint->get_statistics();
      PeerSnapshot& peer =
          snapshot.peers.emplace_back(extract_gateway_snapshot(statistics, link.name, link.state));
      if (&link == robot_link_) {
        peer.channels = snapshot.channel_totals;
        peer.operator_name = lease_.get_holder_name();
      }
      add_totals(snapshot.totals, statistics);
    }
    return snapshot;
  }

  void close() override {
    lease_.release_lease(io::read_host_time());
    std::ranges::for_each(links_, [this](GatewayLink& link) { send_request(link); });
  }
  [[nodiscard]] bool is_closed() const override {
    return std::ranges::all_of(links_, [](const auto& link) { return link.endpoint->is_closed(); });
  }
  [[nodiscard]] Result<void> get_result() const { return lease_.get_result(); }

 private:
  /// The robot answers a request on every tick, so this is several consecutive losses.
  static constexpr Duration kSilenceTimeout = 4 * kTickInterval;

  void handle_event(GatewayLink& link, const Event& event) {
    link.state.handle_event(event, link.name);
    if (std::holds_alternative<Connected>(event.detail)) {
      send_request(link);
    } else if (const auto* reset = std::get_if<Reset>(&event.detail);
               reset != nullptr && &link == robot_link_) {
      receiver_.end_connection(reset->reason);
      write_events();
    }
  }

  void handle_delivery(GatewayLink& link, const Delivery& delivery) {
    if (delivery.channel != kControlChannel) {
      return;
    }
    if (const auto datagram = decode_message_as<RelayedDatagram>(delivery.payload)) {
      const RelayTimes times{delivery.capture_time, link.endpoint->get_time()};
      if (const auto payload = receiver_.handle_datagram(*datagram, times)) {
        robot_link_ = &link;
        handle_robot_delivery({delivery.peer, receiver_.get_stream_epoch(), datagram->sequence,
                               datagram->channel, delivery.capture_time, delivery.deadline,
                               *payload, delivery.receipt});
      } else if (datagram->fragment == Fragment::first) {
        delivery.receipt.confirm();
      }
      return;
    }
    delivery.receipt.confirm();
    if (const auto reset = decode_message_as<RelayedReset>(delivery.payload)) {
      receiver_.handle_reset(*reset);
      write_events();
    } else if (decode_message_as<UnknownRobot>(delivery.payload)) {
      link.is_robot_unknown = true;
    }
  }

  void handle_robot_delivery(const Delivery& delivery) {
    write_events();
    robot_epoch_ = delivery.epoch;
    silence_time_ = io::read_host_time() + kSilenceTimeout;
    if (!std::exchange(is_robot_reachable_, true)) {
      write_reachability();
    }
    if (delivery.channel == kControlChannel) {
      if (const auto status = decode_message_as<LeaseStatus>(delivery.payload)) {
        delivery.receipt.confirm();
        lease_.handle_status(delivery.capture_time, *status);
      }
    } else if (ports_.has_channel(kOnlyPeer,
                                  delivery.channel)) {  // An operator may need only some.
      ports_.write_delivery(delivery, robot_name_);
    }
  }

  void write_events() {
    for (const Event& event : receiver_.take_events()) {
      // Without the lease only statuses are relayed, so the other sequence numbers are no losses.
      if (lease_.is_holder() || !std::holds_alternative<Gap>(event.detail)) {
        ports_.handle_event(event, robot_name_);
      }
    }
  }

  void write_reachability() {
    ports_.handle_event({.epoch = robot_epoch_, .detail = Reachability{is_robot_reachable_}},
                        robot_name_);
  }

  void send_request(GatewayLink& link) const {
    if (const auto request = lease_.get_request(); request && link.state.is_connected) {
      ControlBuffer buffer;
      // The next tick repeats a refused request.
      (void)link.endpoint->send(encode_control_message(*request, buffer), kControlSendOptions);
    }
  }

  SendResult send_commands(Batch batch, SendOptions options) {
    if (!lease_.is_holder()) {
      return ports_.reject_without_lease(kOnlyPeer, batch);
    }
    const ChannelId channel = std::exchange(options.channel, kControlChannel);
    std::array<Payload, kIngressBatchSize> commands;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      commands[index] = encode_control_message(
          Command{lease_.get_session(), channel, options.priority, batch[index]},
          command_buffers_[index]);
    }
    return robot_link_->endpoint->send_batch(std::span{commands}.first(batch.size()), options);
  }

  [[nodiscard]] std::string_view get_silence_cause() const {
    const auto has_link = [&](auto predicate) { return std::ranges::any_of(links_, predicate); };
    if (has_link(
            [](const auto& link) { return link.state.is_connected && !link.is_robot_unknown; })) {
      return "it is not connected to any reachable gateway, or this key is not an operator's";
    }
    if (has_link(&GatewayLink::is_robot_unknown)) {
      return "the name is not in the gateways' robots file";
    }
    if (has_link([](const auto& link) {
          return link.state.rejection_reason == RejectionReason::unauthorized;
        })) {
      return "this key is not in the gateways' operators file, or a gateway's public key is wrong";
    }
    return "no gateway accepted a connection; check their addresses and public keys";
  }

  std::string robot_name_;
  std::vector<GatewayLink> links_;
  GatewayLink* robot_link_ = nullptr;  ///< Not null once the robot has answered.
  PortSet ports_;
  std::array<ControlBuffer, kIngressBatchSize> command_buffers_{};
  LeaseClient lease_;
  RelayReceiver receiver_;
  Epoch robot_epoch_ = 0;
  TimePoint silence_time_ = kNever;
  bool is_robot_reachable_ = true;
  bool is_closing_ = false;
};

/// Returns the configuration of the endpoint for the gateway at `gateway_index` in `config`.
RobotConfig select_gateway(RobotConfig config, std::size_t gateway_index) {
  for (PathConfig& path : config.paths) {
    if (path.via.size() > 1) {
      path.via = {path.via[gateway_index]};
    }
  }
  config.gateways = {config.gateways[gateway_index]};
  config.state_directory /= fmt::format("gateway-{}", gateway_index);
  if (!config.capture_file.empty() && gateway_index > 0) {
    config.capture_file += fmt::format(".{}", gateway_index);
  }
  return config;
}

Result<std::vector<GatewayLink>> open_links(const RobotConfig& config, io::Poller& poller) {
  std::vector<GatewayLink> links;
  for (std::size_t index = 0; index < config.gateways.size(); ++index) {
    const auto result = open_robot(select_gateway(config, index)).and_then([&](auto robot) {
      const int descriptor = robot->get_descriptor();
      links.push_back({.endpoint = std::move(robot),
                       .name = config.gateways[index].address,
                       .state = {.change_time = io::read_host_time()}});
      return poller.add_descriptor(descriptor, kFirstEndpointToken + index);
    });
    if (!result) {
      return tl::unexpected{result.error()};
    }
  }
  return links;
}

}  // namespace

Result<void> run_operator(const OperatorServiceConfig& config) {
  const auto lock = log::lock_state_directory(config.endpoint.state_directory);
  auto supervisor = Supervisor::open(1);
  return check_all(lock, supervisor).and_then([&] {
    Worker& worker = supervisor->get_worker(0);
    return open_links(config.endpoint, worker.get_poller())
        .and_then([&](std::vector<GatewayLink> links) {
          auto service =
              std::make_unique<OperatorService>(config, std::move(links), worker.get_poller());
          OperatorService& running_service = *service;
          worker.set_service(std::move(service));
          return running_service.open_ports(config)
              .and_then([&] {
                return supervisor->run_workers(
                    make_supervisor_options(DaemonRole::operator_station, config));
              })
              .and_then([&] { return running_service.get_result(); });
        });
  });
}

}  // namespace mpdgram::daemon
