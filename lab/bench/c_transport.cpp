#include <algorithm>
#include <bit>

#include "lab/bench/fleet_keys.h"
#include "lab/bench/transport.h"
#include "mpdgram/mpdgram.h"
#include "runtime/io/poller.h"

namespace mpdgram::bench {
namespace {

using EndpointHandle = std::unique_ptr<mpdgram_endpoint, void (*)(mpdgram_endpoint*)>;

void check_status(mpdgram_status status) {
  if (status < 0) {
    throw std::runtime_error{mpdgram_get_last_error()};
  }
}

mpdgram_private_key to_c_key(const PrivateKey& key) {
  return std::bit_cast<mpdgram_private_key>(key.bytes);
}

class CSender final : public Sender {
 public:
  explicit CSender(mpdgram_endpoint* robot) : robot_(robot, mpdgram_destroy) {}

  [[nodiscard]] int get_descriptor() const override { return mpdgram_get_descriptor(robot_.get()); }
  void process_input() override {
    mpdgram_process(robot_.get());
    mpdgram_event event = MPDGRAM_EVENT_INIT;
    while (mpdgram_poll_event(robot_.get(), &event) == MPDGRAM_OK) {
      is_connected_ |= event.type == MPDGRAM_EVENT_CONNECTED;
    }
  }
  bool poll_connection() override { return is_connected_; }
  void send_datagram(Payload payload) override {
    mpdgram_robot_send(robot_.get(), payload.data(), payload.size(), nullptr, nullptr);
  }

 private:
  EndpointHandle robot_;
  bool is_connected_ = false;
};

class CReceiver final : public Receiver {
 public:
  explicit CReceiver(mpdgram_endpoint* gateway) : gateway_(gateway, mpdgram_destroy) {}

  [[nodiscard]] SocketAddress get_address() const override {
    const char* address = nullptr;
    check_status(mpdgram_gateway_get_listen_address(gateway_.get(), &address));
    return get_or_throw(parse_socket_address(address));
  }

  void receive_datagrams(DeliveryRecorder& recorder) override {
    io::wait_until_readable(mpdgram_get_descriptor(gateway_.get()), kReceiveTimeout);
    mpdgram_process(gateway_.get());
    mpdgram_datagram datagram = MPDGRAM_DATAGRAM_INIT;
    while (mpdgram_receive(gateway_.get(), &datagram) == MPDGRAM_OK) {
      recorder.record_delivery(
          {static_cast<const std::byte*>(datagram.payload.data), datagram.payload.size});
    }
    mpdgram_event event = MPDGRAM_EVENT_INIT;
    while (mpdgram_poll_event(gateway_.get(), &event) == MPDGRAM_OK) {
    }
  }

 private:
  EndpointHandle gateway_;
};

class CTransport final : public Transport {
 public:
  explicit CTransport(const LoadConfig& config) : config_(config), keys_(config.robot_count) {}

  Receivers open_receivers(const std::filesystem::path& state_directory) override {
    std::vector<mpdgram_peer> robots(keys_.robots.size());
    std::ranges::transform(keys_.robots, robots.begin(), [](const Peer& robot) {
      return mpdgram_peer{robot.name.c_str(), std::bit_cast<mpdgram_public_key>(robot.public_key)};
    });
    const auto key = to_c_key(keys_.gateway_key);
    const std::string listen = to_string(kLoopback);
    mpdgram_gateway_config config = MPDGRAM_GATEWAY_CONFIG_INIT;
    config.private_key = &key;
    config.state_directory = state_directory.c_str();
    config.listen = listen.c_str();
    config.robots = robots.data();
    config.robot_count = robots.size();
    std::vector<mpdgram_endpoint*> workers(config_.worker_count);
    check_status(mpdgram_open_gateway_workers(&config, workers.size(), workers.data()));
    return make_receivers<CReceiver>(std::move(workers));
  }

  std::unique_ptr<Sender> open_sender(const SenderConfig& sender) override {
    std::array<mpdgram_path_config, kPathCount> paths{};
    std::array<const char*, kPathCount> relays{};
    for (std::size_t index = 0; index < kPathCount; ++index) {
      const PathConfig& path = sender.paths[index];
      relays[index] = path.via.empty() ? nullptr : path.via.front().c_str();
      paths[index] = MPDGRAM_PATH_CONFIG_INIT;
      paths[index].name = path.name.c_str();
      paths[index].bind = path.bind.c_str();
      paths[index].via = &relays[index];
      paths[index].via_count = path.via.size();
    }
    const auto key = to_c_key(FleetKeys::derive_robot_key(sender.robot_index));
    const std::string address = to_string(sender.gateway_address);
    const mpdgram_gateway_address gateway{
        std::bit_cast<mpdgram_public_key>(keys_.gateway_public_key), address.c_str()};
    mpdgram_policy policy = MPDGRAM_POLICY_INIT;
    policy.profile = static_cast<mpdgram_profile>(config_.get_profile(sender.robot_index));
    mpdgram_robot_config config = MPDGRAM_ROBOT_CONFIG_INIT;
    config.private_key = &key;
    config.state_directory = sender.state_directory.c_str();
    config.gateways = &gateway;
    config.gateway_count = 1;
    config.paths = paths.data();
    config.path_count = paths.size();
    config.policy = &policy;
    mpdgram_endpoint* robot = nullptr;
    check_status(mpdgram_open_robot(&config, &robot));
    return std::make_unique<CSender>(robot);
  }

 private:
  LoadConfig config_;
  FleetKeys keys_;
};

}  // namespace

std::unique_ptr<Transport> make_c_transport(const LoadConfig& config) {
  return std::make_unique<CTransport>(config);
}

}  // namespace mpdgram::bench
