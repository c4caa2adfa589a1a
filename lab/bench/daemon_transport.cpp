#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <list>
#include <thread>

#include <fmt/format.h>

#include "core/endpoint/tick_policy.h"
#include "lab/bench/endpoint_applications.h"
#include "lab/bench/fleet_keys.h"
#include "lab/bench/transport.h"
#include "lab/process/forked_process.h"
#include "lab/process/port_reservation.h"
#include "mpdgram/client.h"
#include "runtime/io/poller.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::bench {
namespace {

/// The receiver echoes this payload, which tells the sender that the daemons are connected.
constexpr std::array<std::byte, 1> kProbe{};

class ChannelSender final : public Sender {
 public:
  explicit ChannelSender(const SocketAddress& channel_address)
      : channel_address_(channel_address) {}

  bool poll_connection() override {
    send_datagram(kProbe);
    return io::wait_until_readable(socket_.get_descriptor(), kReceiveTimeout);
  }
  void send_datagram(Payload payload) override { socket_.send_to(channel_address_, payload); }

 private:
  SocketAddress channel_address_;
  io::UdpSocket socket_ = get_or_throw(io::UdpSocket::open({kLoopback}));
};

class ChannelReceiver final : public Receiver {
 public:
  ChannelReceiver(const SocketAddress& gateway_address, const SocketAddress& forward_address)
      : socket_(get_or_throw(io::UdpSocket::open({.local_address = forward_address,
                                                  .receive_buffer_size = 8 << 20,
                                                  .reuses_port = true}))),
        gateway_address_(gateway_address) {}

  [[nodiscard]] SocketAddress get_address() const override { return gateway_address_; }

  void receive_datagrams(DeliveryRecorder& recorder) override {
    // Under load the application reads in batches, like the API, so that no send has to wake it.
    if (!tick_policy_.is_ticking()) {
      io::wait_until_readable(socket_.get_descriptor(), kReceiveTimeout);
    } else if (!has_backlog_) {
      std::this_thread::sleep_for(tick_policy_.get_next_tick() - io::read_host_time());
    }
    const std::span<const ReceivedPacket> packets = socket_.receive(batch_);
    tick_policy_.handle_read(io::read_host_time(), packets.size());
    has_backlog_ = packets.size() == batch_.get_capacity();
    for (const ReceivedPacket& packet : packets) {
      if (packet.bytes.size() == kProbe.size()) {
        socket_.send_to(packet.route.remote, kProbe);
      }
      recorder.record_delivery(packet.bytes);
    }
  }

 private:
  io::UdpSocket socket_;
  SocketAddress gateway_address_;
  io::ReceiveBatch batch_;
  endpoint::TickPolicy tick_policy_{io::read_host_time()};
  bool has_backlog_ = false;
};

/// Retries while the daemon is starting.
std::unique_ptr<Client> attach_client(const ClientConfig& config) {
  const TimePoint deadline = io::read_host_time() + std::chrono::seconds{30};
  auto client = open_client(config);
  while (!client && io::read_host_time() < deadline) {
    std::this_thread::sleep_for(kReceiveTimeout);
    client = open_client(config);
  }
  return get_or_throw(std::move(client));
}

struct Topology {
  bool has_robot_daemons = false;
  bool has_local_clients = false;  ///< Otherwise the applications use UDP channels.
  bool has_operators = false;      ///< They read the robots, in place of the gateway's application.
};

std::vector<pid_t> list_process_ids(const std::list<process::ForkedProcess>& processes) {
  std::vector<pid_t> process_ids(processes.size());
  std::ranges::transform(processes, process_ids.begin(), &process::ForkedProcess::get_id);
  return process_ids;
}

PrivateKey derive_operator_key(std::size_t index) {
  return application::derive_test_key(FleetKeys::kSeed, history::ProcessRole::operator_station,
                                      static_cast<std::uint32_t>(index));
}

class DaemonTransport final : public Transport {
 public:
  DaemonTransport(const LoadConfig& config, Topology topology)
      : config_(config), keys_(config.robot_count), topology_(topology) {}

  Receivers open_receivers(const std::filesystem::path& state_directory) override {
    const std::filesystem::path robots_path = state_directory / "robots";
    for (std::ofstream file{robots_path}; const Peer& robot : keys_.robots) {
      file << robot.name << ' ' << to_string(robot.public_key) << '\n';
    }
    const SocketAddress gateway_address = ports_.emplace_back().get_address();
    const SocketAddress forward_address = ports_.emplace_back().get_address();
    std::vector<std::string> arguments{"gateway", "--listen", to_string(gateway_address),
                                       "--robots", robots_path};
    if (!config_.has_default_workers) {
      arguments.push_back(fmt::format("--workers={}", config_.worker_count));
    }
    if (topology_.has_operators) {
      arguments.insert(arguments.end(), {"--operators", write_operators(state_directory)});
      start_daemon(daemons_, state_directory, keys_.gateway_key, arguments);
      return start_operators(state_directory, gateway_address, forward_address);
    }
    add_channel(arguments, "forward", forward_address);
    start_daemon(daemons_, state_directory, keys_.gateway_key, arguments);
    if (topology_.has_local_clients) {
      return make_receivers<EndpointReceiver>(attach_gateway_clients(state_directory),
                                              gateway_address);
    }
    Receivers receivers;
    while (receivers.size() < config_.worker_count) {
      receivers.push_back(std::make_unique<ChannelReceiver>(gateway_address, forward_address));
    }
    return receivers;
  }

  std::unique_ptr<Sender> open_sender(const SenderConfig& sender) override {
    if (!topology_.has_robot_daemons) {
      return open_cpp_sender(config_, keys_, sender);
    }
    const SocketAddress channel_address = ports_.emplace_back().get_address();
    std::vector<std::string> arguments{
        "robot", format_gateway_option(sender.gateway_address), "--profile",
        std::string{to_string(config_.get_profile(sender.robot_index))}};
    add_channel(arguments, "listen", channel_address);
    for (const PathConfig& path : sender.paths) {
      // With a device, the daemon monitors the network as it does on a real robot.
      arguments.push_back(fmt::format("--path=name={},device=lo", path.name));
      if (!path.via.empty()) {
        arguments.back() += fmt::format(",bind={},via={}", path.bind, path.via.front());
      }
    }
    start_daemon(daemons_, sender.state_directory, FleetKeys::derive_robot_key(sender.robot_index),
                 arguments);
    if (topology_.has_local_clients) {
      return std::make_unique<EndpointSender<Client>>(attach_client({sender.state_directory}));
    }
    return std::make_unique<ChannelSender>(channel_address);
  }

  [[nodiscard]] std::vector<pid_t> get_daemon_ids() const override {
    return list_process_ids(daemons_);
  }
  [[nodiscard]] std::vector<pid_t> get_operator_ids() const override {
    return list_process_ids(operators_);
  }

 private:
  [[nodiscard]] std::string format_gateway_option(const SocketAddress& address) const {
    return fmt::format("--gateway={}@{}", to_string(keys_.gateway_public_key), to_string(address));
  }

  /// Returns the path of the file, which lists a driver for each robot, and then the observers.
  [[nodiscard]] std::filesystem::path write_operators(
      const std::filesystem::path& directory) const {
    std::ofstream file{directory / "operators"};
    for (std::size_t index = 0; index < config_.robot_count + config_.observer_count; ++index) {
      file << fmt::format("operator-{} {}{}\n", index,
                          to_string(derive_public_key(derive_operator_key(index))),
                          index < config_.robot_count ? "" : " observer");
    }
    return directory / "operators";
  }

  /// Returns one receiver for all drivers, and a local client of each observer.
  [[nodiscard]] Receivers start_operators(const std::filesystem::path& parent_directory,
                                          const SocketAddress& gateway_address,
                                          const SocketAddress& forward_address) {
    const auto get_directory = [&](std::size_t index) {
      return parent_directory / fmt::format("operator-{}", index);
    };
    const std::size_t operator_count = config_.robot_count + config_.observer_count;
    for (std::size_t index = 0; index < operator_count; ++index) {
      std::vector<std::string> arguments{"operator", format_gateway_option(gateway_address)};
      if (index < config_.robot_count) {
        arguments.insert(arguments.end(), {keys_.robots[index].name, "--timeout-s=60"});
        add_channel(arguments, "forward", forward_address);
      }
      start_daemon(operators_, get_directory(index), derive_operator_key(index), arguments);
    }
    Receivers receivers;
    receivers.push_back(std::make_unique<ChannelReceiver>(gateway_address, forward_address));
    for (std::size_t index = config_.robot_count; index < operator_count; ++index) {
      auto client = attach_client({get_directory(index), {0}});
      for (const Peer& robot : keys_.robots) {
        get_or_throw(client->observe_robot(robot.name));
      }
      receivers.push_back(std::make_unique<EndpointReceiver>(std::move(client), gateway_address));
    }
    return receivers;
  }

  void add_channel(std::vector<std::string>& arguments, std::string_view field,
                   const SocketAddress& address) const {
    if (!topology_.has_local_clients) {
      arguments.push_back(fmt::format("--channel=id=0,{}={}", field, to_string(address)));
    }
  }

  /// Returns as many clients as the gateway has workers, each for an equal part of the robots.
  [[nodiscard]] std::vector<std::unique_ptr<Client>> attach_gateway_clients(
      const std::filesystem::path& state_directory) const {
    std::vector<ClientConfig> configs(std::min(config_.worker_count, config_.robot_count),
                                      {state_directory, {0}});
    for (std::size_t index = 0; const Peer& robot : keys_.robots) {
      configs[index++ % configs.size()].robots.push_back(robot.name);
    }
    std::vector<std::unique_ptr<Client>> clients(configs.size());
    std::ranges::transform(configs, clients.begin(), attach_client);
    return clients;
  }

  void start_daemon(std::list<process::ForkedProcess>& daemons,
                    const std::filesystem::path& directory, const PrivateKey& key,
                    std::vector<std::string> arguments) const {
    std::filesystem::create_directories(directory);
    get_or_throw(save_private_key(directory / "key", key));
    arguments.insert(arguments.begin(), "mpdgram");
    arguments.insert(arguments.end(), {"--key", directory / "key", "--state-dir", directory});
    daemons.emplace_back("mpdgram", [&](process::MessageChannel& /*parent*/) {
      dup2(creat((directory / "daemon.log").c_str(), S_IRUSR | S_IWUSR), STDERR_FILENO);
      std::vector<char*> pointers(arguments.size() + 1);
      std::ranges::transform(arguments, pointers.begin(),
                             [](std::string& text) { return text.data(); });
      execv(std::filesystem::canonical(config_.daemon_program).c_str(), pointers.data());
    });
  }

  LoadConfig config_;
  FleetKeys keys_;
  Topology topology_;
  std::vector<process::PortReservation> ports_;
  std::list<process::ForkedProcess> daemons_;
  std::list<process::ForkedProcess> operators_;
};

}  // namespace

std::unique_ptr<Transport> make_channel_transport(const LoadConfig& config) {
  return std::make_unique<DaemonTransport>(config, Topology{.has_robot_daemons = true});
}

std::unique_ptr<Transport> make_gateway_daemon_transport(const LoadConfig& config) {
  return std::make_unique<DaemonTransport>(config, Topology{});
}

std::unique_ptr<Transport> make_local_client_transport(const LoadConfig& config) {
  return std::make_unique<DaemonTransport>(
      config, Topology{.has_robot_daemons = true, .has_local_clients = true});
}

std::unique_ptr<Transport> make_gateway_client_transport(const LoadConfig& config) {
  return std::make_unique<DaemonTransport>(config, Topology{.has_local_clients = true});
}

std::unique_ptr<Transport> make_relay_transport(const LoadConfig& config) {
  return std::make_unique<DaemonTransport>(
      config, Topology{.has_robot_daemons = true, .has_operators = true});
}

}  // namespace mpdgram::bench
