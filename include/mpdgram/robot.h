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

struct PathConfig {
  std::string name;  ///< Unique, of at most 48 bytes, and without "/".
  /// An interface name, or a pattern such as "wwan*" that makes each matching interface a path
  /// named "NAME/INTERFACE". Empty: the routing table decides.
  std::string device;
  /// A local IP address, with an optional port. Empty: any.
  std::string bind;
  /// UDP relays ("HOST:PORT") that replace the gateways' addresses: one for all, or one for each.
  std::vector<std::string> via;
  std::uint8_t priority = kDefaultPathPriority;
  /// A metered path is probed less often while it carries no datagrams.
  bool is_metered = false;
  /// Reads how much of the path's traffic the kernel has not sent, to avoid a dip of the link
  /// before feedback shows it. Set it if packets wait in a qdisc or driver of this host. It is off
  /// because a driver that releases sent buffers late would look like a stalled link.
  bool reads_socket_queue = false;
};

struct RobotConfig {
  PrivateKey private_key;
  /// Holds the logs and the epoch counter. Created if missing.
  std::filesystem::path state_directory;
  /// With `authorities`, the robot learns further gateways, and keeps them in `state_directory`.
  std::vector<GatewayAddress> gateways;
  std::vector<PathConfig> paths;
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
  /// revoke those before it. Without any, the robot learns no list.
  std::vector<PublicKey> authorities;
  /// Must equal the `fleet` line of that list. Only fleets that share an authority need one.
  std::string fleet_name;
};

/// Keeps one connection to one of its gateways, and reconnects after every reset.
class Robot : public Endpoint {
 public:
  [[nodiscard]] virtual SendResult send_batch(Batch batch, const SendOptions& options) = 0;
  [[nodiscard]] SendResult send(Payload payload, const SendOptions& options = {}) {
    return send_batch({&payload, 1}, options);
  }
  [[nodiscard]] virtual SendRate get_send_rate() const = 0;

  /// The settings below apply to the current connection and to later ones.
  virtual void set_profile(Profile profile) = 0;
  [[nodiscard]] virtual Result<void> set_weight(unsigned weight) = 0;
  [[nodiscard]] virtual Result<void> set_path_priority(std::string_view path_name,
                                                       unsigned priority) = 0;
  /// Reports a link state that the kernel does not know, such as a modem's loss of registration.
  [[nodiscard]] virtual Result<void> set_path_available(std::string_view path_name,
                                                        bool is_available) = 0;
  /// Reports the IP bytes that wait in the modem of a path, for the same purpose as
  /// PathConfig::reads_socket_queue. Call it every few milliseconds; a report is used for 100 ms.
  [[nodiscard]] virtual Result<void> report_path_queue(std::string_view path_name,
                                                       std::size_t queued_bytes) = 0;
};

[[nodiscard]] Result<std::unique_ptr<Robot>> open_robot(const RobotConfig& config);

}  // namespace mpdgram
