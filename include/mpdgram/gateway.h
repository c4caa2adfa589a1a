#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/endpoint.h"
#include "mpdgram/gateway_list.h"
#include "mpdgram/keys.h"
#include "mpdgram/policy.h"

namespace mpdgram {

inline constexpr std::size_t kDefaultMaxConnections = 4096;

struct GatewayConfig {
  PrivateKey private_key;
  /// Keys that robots may still know this gateway by, while `private_key` replaces them.
  std::vector<PrivateKey> previous_private_keys;
  /// Holds the logs. Created if missing.
  std::filesystem::path state_directory;
  std::string listen;  ///< "HOST:PORT".
  /// Further IP addresses of this gateway, announced to robots with MP_ADDADDR.
  std::vector<std::string> advertised_addresses;
  std::vector<Peer> robots;
  std::size_t max_connections = kDefaultMaxConnections;  ///< Per worker.
  TransportPolicy policy;
  /// If set, log segments older than this are deleted, which bounds disk usage. Unset by default,
  /// because deleted records cannot be reconciled (journal/log-format-and-reconciliation.md). Set
  /// it if the logs are collected more often than this.
  std::optional<std::chrono::seconds> log_retention;
  /// If not empty, a pcap file that is replaced with every packet sent and received, encrypted.
  /// Set it to debug the protocol. Empty by default, because the file grows with the traffic and
  /// each packet costs an extra copy (journal/gateway-cpu.md has the budget per packet).
  std::filesystem::path capture_file;
  /// The keys that may sign the fleet's gateway list (`mpdgram keygen --authority`). A key can
  /// revoke those before it. Gateway::set_gateway_list needs one.
  std::vector<PublicKey> authorities;
  /// Must equal the `fleet` line of that list. Only fleets that share an authority need one.
  std::string fleet_name;
};

/// Accepts connections from authorized robots, one per robot.
class Gateway : public Endpoint {
 public:
  [[nodiscard]] virtual SendResult send_batch(PeerId robot, Batch batch,
                                              const SendOptions& options) = 0;
  [[nodiscard]] SendResult send(PeerId robot, Payload payload, const SendOptions& options = {}) {
    return send_batch(robot, {&payload, 1}, options);
  }
  [[nodiscard]] virtual SendRate get_send_rate(PeerId robot) const = 0;
  [[nodiscard]] virtual std::optional<PeerId> find_robot(std::string_view name) const = 0;
  [[nodiscard]] virtual SocketAddress get_listen_address() const = 0;

  /// These settings last until the robot's current connection ends. They fail without one.
  [[nodiscard]] virtual Result<void> set_profile(PeerId robot, Profile profile) = 0;
  [[nodiscard]] virtual Result<void> set_weight(PeerId robot, unsigned weight) = 0;

  /// Replaces the authorized robots, and resets the connections of those that are not listed.
  /// A list with a repeated name or key is an error and changes nothing.
  [[nodiscard]] virtual Result<void> set_robots(const std::vector<Peer>& robots) = 0;
  /// Publishes the list in `signed_text`, the content of a file that `mpdgram sign` has signed.
  /// Fails unless it is the fleet's, and newer than or equal to the previous one. Each worker needs
  /// the call.
  [[nodiscard]] virtual Result<void> set_gateway_list(std::string_view signed_text) = 0;
};

[[nodiscard]] Result<std::unique_ptr<Gateway>> open_gateway(const GatewayConfig& config);

/// Opens `worker_count` gateways on one UDP port, for one thread each. They share no state, and all
/// connections of one robot reach the same worker.
[[nodiscard]] Result<std::vector<std::unique_ptr<Gateway>>> open_gateway_workers(
    const GatewayConfig& config, std::size_t worker_count);

}  // namespace mpdgram
