#pragma once

// What a load test needs from the transport under test. Implementations run in child processes, and
// report a failure by throwing an exception, which ends the test.

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <stdexcept>
#include <vector>

#include "base/error.h"
#include "lab/bench/delivery_recorder.h"
#include "lab/bench/fleet_keys.h"
#include "lab/bench/load_config.h"
#include "mpdgram/robot.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::bench {

inline constexpr SocketAddress kLoopback{.ip = {127, 0, 0, 1}, .family = AddressFamily::ipv4};
/// The longest that Receiver::receive_datagrams may block.
inline constexpr std::chrono::milliseconds kReceiveTimeout{20};

/// One robot.
class Sender {
 public:
  virtual ~Sender() = default;
  /// Returns a descriptor that is readable when process_input is due, or -1 if it never is.
  [[nodiscard]] virtual int get_descriptor() const { return -1; }
  virtual void process_input() {}
  /// Called repeatedly until it returns true. Only then does send_datagram follow.
  [[nodiscard]] virtual bool poll_connection() = 0;
  virtual void send_datagram(Payload payload) = 0;
  virtual void fail_first_path() {}
};

struct PacketCounters {
  std::uint64_t received = 0;
  std::uint64_t sent = 0;
  std::uint64_t dropped_by_socket = 0;
};

/// One gateway worker. It runs on a thread of its own.
class Receiver {
 public:
  virtual ~Receiver() = default;
  [[nodiscard]] virtual SocketAddress get_address() const = 0;
  virtual void receive_datagrams(DeliveryRecorder& recorder) = 0;
  /// All zero if the transport does not count packets.
  [[nodiscard]] virtual PacketCounters get_counters() { return {}; }
};

using Receivers = std::vector<std::unique_ptr<Receiver>>;

/// Returns one `Implementation{worker, arguments...}` for each of `workers`.
template <typename Implementation, typename Worker, typename... Arguments>
Receivers make_receivers(std::vector<Worker>&& workers, const Arguments&... arguments) {
  Receivers receivers;
  for (Worker& worker : workers) {
    receivers.push_back(std::make_unique<Implementation>(std::move(worker), arguments...));
  }
  return receivers;
}

struct SenderConfig {
  std::size_t robot_index = 0;
  SocketAddress gateway_address;
  std::vector<PathConfig> paths;
  std::filesystem::path state_directory;
};

class Transport {
 public:
  virtual ~Transport() = default;
  [[nodiscard]] virtual Receivers open_receivers(const std::filesystem::path& state_directory) = 0;
  [[nodiscard]] virtual std::unique_ptr<Sender> open_sender(const SenderConfig& config) = 0;
  /// Returns the daemons that the calling process has started for its senders or receivers.
  [[nodiscard]] virtual std::vector<pid_t> get_daemon_ids() const { return {}; }
  /// Returns the operator daemons, which are not among those.
  [[nodiscard]] virtual std::vector<pid_t> get_operator_ids() const { return {}; }
};

[[nodiscard]] std::unique_ptr<Sender> open_cpp_sender(const LoadConfig& config,
                                                      const FleetKeys& keys,
                                                      const SenderConfig& sender);

/// Called before the processes of a test are forked, so it must start no thread.
using TransportFactory = std::unique_ptr<Transport> (*)(const LoadConfig& config);

/// The public C++ API.
[[nodiscard]] std::unique_ptr<Transport> make_cpp_transport(const LoadConfig& config);
/// The public C API.
[[nodiscard]] std::unique_ptr<Transport> make_c_transport(const LoadConfig& config);
/// Plain UDP through the `robot` and `gateway` subcommands of the running executable.
[[nodiscard]] std::unique_ptr<Transport> make_channel_transport(const LoadConfig& config);
/// The C++ API on the robots, so that one process holds many, and the `gateway` subcommand.
[[nodiscard]] std::unique_ptr<Transport> make_gateway_daemon_transport(const LoadConfig& config);
/// As the two above, with local clients in place of UDP channels.
[[nodiscard]] std::unique_ptr<Transport> make_local_client_transport(const LoadConfig& config);
[[nodiscard]] std::unique_ptr<Transport> make_gateway_client_transport(const LoadConfig& config);
/// UDP channels of a robot daemon and of its driver's daemon, with a gateway daemon between them.
[[nodiscard]] std::unique_ptr<Transport> make_relay_transport(const LoadConfig& config);
/// The floor of a gateway's cost: batched receive, AEAD and batched send, with no protocol logic.
[[nodiscard]] std::unique_ptr<Transport> make_bare_transport(const LoadConfig& config);

}  // namespace mpdgram::bench
