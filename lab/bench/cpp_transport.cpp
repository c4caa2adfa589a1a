#include "lab/bench/endpoint_applications.h"
#include "lab/bench/fleet_keys.h"
#include "mpdgram/gateway.h"

namespace mpdgram::bench {
namespace {

class CppSender final : public EndpointSender<Robot> {
 public:
  explicit CppSender(const RobotConfig& config)
      : EndpointSender(get_or_throw(open_robot(config))),
        first_path_name_(config.paths.front().name) {}

  void fail_first_path() override {
    get_or_throw(get_endpoint().set_path_available(first_path_name_, false));
  }

 private:
  std::string first_path_name_;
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
    auto workers = get_or_throw(open_gateway_workers(config, config_.worker_count));
    const SocketAddress address = workers.front()->get_listen_address();
    return make_receivers<EndpointReceiver>(std::move(workers), address);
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
      RobotConfig{.private_key = FleetKeys::derive_robot_key(sender.robot_index),
                  .state_directory = sender.state_directory,
                  .gateways = {{keys.gateway_public_key, to_string(sender.gateway_address)}},
                  .paths = sender.paths,
                  .policy = {.profile = config.get_profile(sender.robot_index)}});
}

std::unique_ptr<Transport> make_cpp_transport(const LoadConfig& config) {
  return std::make_unique<CppTransport>(config);
}

}  // namespace mpdgram::bench
