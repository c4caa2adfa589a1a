#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/address_checks.h"
#include "daemon/config/gateway_list_file.h"
#include "daemon/config/issuer_reloader.h"
#include "daemon/config/settings.h"
#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"
#include "runtime/io/parallel.h"
#include "takeover/lease_policy.h"

namespace mpdgram::daemon {

struct Ipv4Network {
  std::uint32_t address = 0;  ///< In host byte order.
  std::uint32_t host_mask = 0;
};

/// Whether an application gets the header with the deadline, and confirms each datagram. Only then
/// does it read nothing late. See journal/safe-channel-default.md.
enum class ReceiptMode : std::uint8_t {
  automatic,  ///< If `mpdgram exec` has announced its socket.
  exec,       ///< The same, and any other socket gets nothing.
  always,
  never,
};

/// A mapping between a channel of the connection and a local UDP application.
struct ChannelConfig {
  /// The channel, and the priority and lifetime of the datagrams that this end sends on it.
  SendOptions send_options;
  /// Where the application sends. If absent, only replies from `forward` are accepted.
  std::optional<SocketAddress> listen;
  /// Where the application receives. If absent, the first socket to send, for as long as it exists.
  std::optional<SocketAddress> forward;
  /// The "HOST:PORT" of which `forward` is the first address. Empty if HOST is an IP address.
  std::string forward_host;
  /// On a gateway: addresses of this host, from which each robot gets a source address.
  std::optional<Ipv4Network> source_network;
  /// Whether datagrams to the application start with a channel header, which reports the age bound,
  /// gaps and resets. Off by default, because an unmodified application cannot parse it. Turn it on
  /// for an application that reacts to those; see journal/udp-channels.md.
  bool has_header = false;
  /// Whether datagrams that arrive back to back are admitted together or not at all.
  bool batches_bursts = true;
  ReceiptMode receipt_mode = ReceiptMode::automatic;
};

/// Returns false if the socket on `config.listen` lacks the address family of `address`.
[[nodiscard]] inline bool can_forward_to(const ChannelConfig& config,
                                         const SocketAddress& address) {
  return !config.listen || config.listen->family == address.family ||
         (config.listen->family == AddressFamily::ipv6 && is_wildcard(*config.listen));
}

struct ServiceConfig {
  std::vector<ChannelConfig> channels;
  std::optional<SocketAddress> metrics_address;
  std::filesystem::path client_socket_path;  ///< Empty: in the state directory.
};

struct GatewayServiceConfig : ServiceConfig {
  GatewayConfig endpoint;  ///< `robots` includes the operators.
  std::filesystem::path robots_path;
  std::filesystem::path operators_path;
  IssuerSettings issuers;
  std::filesystem::path gateways_path;
  SharedGatewayList gateway_list;  ///< The content of `gateways_path` at the start, or null.
  /// Eight workers carry 3,000 robots. More would only get smaller batches, which cost more.
  std::size_t worker_count = std::min<std::size_t>(count_usable_processors(), 8);
};

struct RobotServiceConfig : ServiceConfig {
  RobotConfig endpoint;
  takeover::LeaseSettings lease;
};

struct OperatorServiceConfig : ServiceConfig {
  RobotConfig endpoint;
  std::optional<std::string> robot_name;         ///< Without one, local clients choose the robots.
  ChannelId command_channel_offset = UINT8_MAX;  ///< See takeover::StationConfig.
  std::filesystem::path grant_path;
  grant::Credential credential;  ///< For the first handshakes. Empty without a grant.
  /// Exceeds the default lease duration, so that the lease of a crashed operator expires first.
  Duration acquire_timeout = std::chrono::seconds{5};
};

// The handlers of the returned settings write to `config`, which must outlive them.
[[nodiscard]] SettingSpecs list_settings(GatewayServiceConfig& config);
[[nodiscard]] SettingSpecs list_settings(RobotServiceConfig& config);
[[nodiscard]] SettingSpecs list_settings(OperatorServiceConfig& config);

/// Loads the robots, operators and issuers files, after the settings have been applied.
[[nodiscard]] Result<void> complete_config(GatewayServiceConfig& config);
/// Checks the robot's name, loads the grant, and supplies the default path and state directory.
[[nodiscard]] Result<void> complete_config(OperatorServiceConfig& config);
[[nodiscard]] Result<void> complete_config(RobotServiceConfig& config);

}  // namespace mpdgram::daemon
