#include "lab/bench/fleet_keys.h"
#include "lab/bench/transport.h"
#include "mpdgram/gateway.h"
#include "runtime/io/poller.h"

namespace mpdgram::bench {
namespace {

class CppSender final : public Sender {
 public:
  explicit CppSender(const RobotConfig& config)
      : robot_(get_or_throw(open_robot(config))), first_path_name_(config.paths.front().name) {}

  [[nodiscard]] int get_descriptor() const override { return robot_->get_descriptor(); }
  void process_input() override {
    robot_->process();
    while (const auto event = robot_->poll_event()) {
      is_connected_ |= std::holds_alternative<Connected>(event->detail);
    }
  }
  bool poll_connection() override { return is_connected_; }
  void send_datagram(Payload payload) override { static_cast<void>(robot_->send(payload)); }
  void fail_first_path() override {
    get_or_throw(robot_->set_path_available(first_path_name_, false));
  }

 private:
  std::unique_ptr<Robot> robot_;
  std::string first_path_name_;
  bool is_connected_ = false;
};

class CppReceiver final : public Receiver {
 public:
  explicit CppReceiver(std::unique_ptr<Gateway> gateway) : gateway_(std::move(gateway)) {}

  [[nodiscard]] SocketAddress get_address() const override {
    return gateway_->get_listen_address();
  }

  void receive_datagrams(DeliveryRecorder& recorder) override {
    io::wait_until_readable(gateway_->get_descriptor(), kReceiveTimeout);
    gateway_->process();
    while (const auto datagram = gateway_->receive()) {
      recorder.record_delivery(datagram->payload);
    }
    while (gateway_->poll_event()) {
    }
  }

  PacketCounters get_counters() override {
    const Statistics statistics = gateway_->get_statistics();
    PacketCounters counters{.dropped_by_socket = statistics.socket_receive_drops};
    for (const ConnectionStatistics& connection : statistics.connections) {
      for (const PathStatistics& path : connection.paths) {
        counters.received += path.packets_received;
        counters.sent += path.packets_sent;
      }
    }
    return counters;
  }

 private:
  std::unique_ptr<Gateway> gateway_;
};

class CppTransport final : public Transport {
 public:
  explicit CppTransport(const LoadConfig& config) : config_(config), keys_(config.robot_count) {}

  Receivers open_receivers(const std::filesystem::path& state_directory) override {
    const GatewayConfig config{.private_key = keys_.gateway_key,
                               .state_directory = state_directory,
                               .listen = to_string(kLoopback),
                               .robots = keys_.robots,
                               .max_connections = config_.robot_count};
    return make_receivers<CppReceiver>(
        get_or_throw(open_gateway_workers(config, config_.worker_count)));
  }

  std::unique_ptr<Sender> open_sender(const SenderConfig& sender) override {
    return open_cpp_sender(config_, keys_, sender);
  }

 private:
  LoadConfig config_;
  FleetKeys keys_;
};

}  // namespace

std::unique_ptr<Sender> open_cpp_sender(const LoadConfig& config, const FleetKeys& keys,
                                        const SenderConfig& sender) {
  return std::make_unique<CppSender>(
      RobotConfig{.private_key = keys.robot_keys[sender.robot_index],
                  .state_directory = sender.state_directory,
                  .gateways = {{keys.gateway_public_key, to_string(sender.gateway_address)}},
                  .paths = sender.paths,
                  .policy = {.profile = config.get_profile(sender.robot_index)}});
}

std::unique_ptr<Transport> make_cpp_transport(const LoadConfig& config) {
  return std::make_unique<CppTransport>(config);
}

}  // namespace mpdgram::bench
