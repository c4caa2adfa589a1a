#include "daemon/config/config.h"

#include <algorithm>
#include <cstdlib>

#include <fmt/ranges.h>

#include "base/error.h"
#include "base/quote.h"
#include "daemon/config/config_checks.h"
#include "daemon/config/gateway_list_file.h"
#include "daemon/config/grant_reloader.h"
#include "daemon/config/peer_file.h"
#include "daemon/config/setting_parsers.h"
#include "runtime/io/resolver.h"

namespace mpdgram::daemon {
namespace {

using std::chrono::days;
using std::chrono::milliseconds;
using std::chrono::seconds;
using enum Occurrence;

constexpr std::size_t kKeyPrefixSize = 8;
constexpr std::uint64_t kMaxWorkerCount = 64;
constexpr std::uint64_t kMaxConnectionLimit = 1'000'000;

SettingSpecs concatenate_specs(SettingSpecs first, const SettingSpecs& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

/// Returns the first IPv4 address of `text`.
Result<SocketAddress> resolve_metrics_address(std::string_view text) {
  return io::resolve_addresses(text).and_then([&](const auto& addresses) -> Result<SocketAddress> {
    const auto address = std::ranges::find(addresses, AddressFamily::ipv4, &SocketAddress::family);
    if (address == addresses.end()) {
      return make_error("{} has no IPv4 address, and metrics are not served over IPv6",
                        quote_text(text));
    }
    return *address;
  });
}

/// Surrounds `role_specs` with the settings of every role.
template <typename EndpointConfig>
SettingSpecs add_common_settings(ServiceConfig& service, EndpointConfig& endpoint,
                                 Occurrence state_occurrence, const SettingSpecs& role_specs) {
  TransportPolicy& policy = endpoint.policy;
  const SettingSpecs identity_specs{
      {"key", required, store_value(endpoint.private_key, load_key_setting), "FILE",
       "The private key, from `mpdgram keygen`"},
      {"state_dir", state_occurrence, store_value(endpoint.state_directory, parse_file_path), "DIR",
       "Holds the delivery and outcome logs and the status socket; created if missing"}};
  const SettingSpecs tuning_specs{
      {"authority", any_number, store_value(endpoint.authorities, parse_public_key), "PUBLIC_KEY",
       "A key that may sign the gateway list, and revoke the authorities before it"},
      {"fleet", optional, store_value(endpoint.fleet_name, membership::parse_label), "NAME",
       "The `fleet` line of the gateway list, for fleets that share an authority"},
      {"client_socket", optional, store_value(service.client_socket_path, parse_file_path), "FILE",
       "The Unix socket for local clients (default: client.sock in the state directory)"},
      {"metrics", optional, store_value(service.metrics_address, resolve_metrics_address),
       "HOST:PORT", "Serve Prometheus metrics at /metrics on this TCP address"},
      {"log_retention_days", optional,
       store_duration<days, seconds>(endpoint.log_retention, 0.001, 36500), "DAYS",
       "Delete older delivery and outcome logs (default: keep all)"},
      {"capture", optional, store_value(endpoint.capture_file, parse_capture_path), "FILE",
       "Write every packet, with its payload encrypted, to this pcap file"},
      {"clock_error_ms", optional, store_duration<milliseconds>(policy.stated_clock_error, 0, 1000),
       "MS", "The largest error of this host's wall clock, if GNSS or NTP guarantees one"},
      {"dscp", optional, store_integer(policy.dscp, 0, kMaxDscp), "N",
       "The Differentiated Services code point of every packet (default: 0)"},
      {"scheduler", optional, store_value(policy.scheduler, parse_scheduler), "NAME",
       "deadline (default), lowest-rtt or round-robin"},
      {"congestion", optional, store_value(policy.congestion, parse_congestion), "NAME",
       "delay-target (default) or ccid2"},
      {"reorder", optional, store_value(policy.reorder, parse_reorder), "NAME",
       "deadline (default), fixed-timeout or none"}};
  return concatenate_specs(concatenate_specs(identity_specs, role_specs), tuning_specs);
}

/// Returns the settings that a robot and an operator share.
SettingSpecs list_client_settings(ServiceConfig& service, RobotConfig& endpoint,
                                  Occurrence path_occurrence) {
  return {
      {"gateway", at_least_one, store_value(endpoint.gateways, parse_gateway_address),
       "PUBLIC_KEY@HOST:PORT", "A gateway of the fleet"},
      {"path", path_occurrence, store_path(endpoint.paths), "name=NAME,...",
       "A local link: [,device=wwan0][,bind=ADDRESS][,via=HOST:PORT][,priority=3][,metered=true]"
       "[,socket_queue=true]"},
      {"channel", any_number, store_client_channel(service.channels), "id=ID,listen=HOST:PORT,...",
       "A UDP application: [,forward=HOST:PORT][,priority=normal][,lifetime_ms=150]"
       "[,receipts=exec][,header=true][,batch=false]"}};
}

/// Returns the directory of the XDG Base Directory Specification for a user's state files.
Result<std::filesystem::path> get_state_home() {
  if (const char* const path = secure_getenv("XDG_STATE_HOME"); path != nullptr && *path == '/') {
    return path;
  }
  if (const char* const home = secure_getenv("HOME")) {
    return std::filesystem::path{home} / ".local/state";
  }
  return make_error("--state-dir DIR is required, because HOME is not set");
}

}  // namespace

SettingSpecs list_settings(GatewayServiceConfig& config) {
  GatewayConfig& endpoint = config.endpoint;
  return add_common_settings(
      config, endpoint, required,
      {{"listen", required, store_value(endpoint.listen, validate_host_port), "HOST:PORT",
        "The UDP address that robots and operators connect to"},
       {"robots", required, store_value(config.robots_path, parse_file_path), "FILE",
        "The authorized robots, one \"NAME PUBLIC_KEY\" per line; reloaded when it changes"},
       {"operators", optional, store_value(config.operators_path, parse_file_path), "FILE",
        "The operators who may take over any robot, in the same format"},
       {"issuers", optional, store_value(config.issuers.path, parse_file_path), "FILE",
        "The keys whose grants admit operators, in the same format"},
       {"audience", optional, store_value(config.issuers.audience, parse_audience), "NAME",
        "What a grant's \"aud\" must name (default: --fleet, or else mpdgram)"},
       {"gateways", optional, store_value(config.gateways_path, parse_file_path), "FILE",
        "The gateway list for robots to learn, signed with `mpdgram sign`; reloaded when it "
        "changes"},
       {"channel", any_number, store_gateway_channel(config.channels),
        "id=ID,forward=HOST:PORT,...",
        "A UDP application: [,priority=normal][,lifetime_ms=150][,receipts=exec]"
        "[,header=true][,batch=false][,source_network=CIDR]"},
       {"workers", optional, store_integer(config.worker_count, 1, kMaxWorkerCount), "N",
        "The packet workers, which share threads at low load (default: one per core, at most 8)"},
       {"max_connections", optional,
        store_integer(endpoint.max_connections, 1, kMaxConnectionLimit), "N",
        "Per worker; further peers are rejected as \"full\" (default: 4096)"},
       {"advertise", any_number, store_value(endpoint.advertised_addresses, validate_ip_address),
        "ADDRESS", "A further IP address of this gateway, announced to robots"},
       {"previous_key", any_number, store_value(endpoint.previous_private_keys, load_key_setting),
        "FILE", "A replaced private key that robots may still know this gateway by"}});
}

SettingSpecs list_settings(RobotServiceConfig& config) {
  TransportPolicy& policy = config.endpoint.policy;
  return add_common_settings(
      config, config.endpoint, required,
      concatenate_specs(
          list_client_settings(config, config.endpoint, at_least_one),
          {{"profile", optional, store_value(policy.profile, parse_profile), "NAME",
            "resilient (default), low-latency, or economy except while an operator drives"},
           {"weight", optional, store_integer(policy.weight, 1, kMaxWeight), "N",
            "The robot's relative share of a congested bottleneck (default: 1)"},
           {"lease_weight", optional, store_integer(config.lease.weight, 1, kMaxWeight), "N",
            "The weight while an operator holds the robot (default: 64)"},
           {"lease_ms", optional, store_duration<milliseconds>(config.lease.duration, 1000, 60000),
            "MS", "How long the lease of a silent operator lasts (default: 3000)"},
           {"lease_exempt_channel", any_number,
            store_value(config.lease.exempt_channels, parse_channel_id), "ID",
            "A channel on which the gateway's applications may send while an operator holds the "
            "robot, such as an emergency stop"}}));
}

SettingSpecs list_settings(OperatorServiceConfig& config) {
  return add_common_settings(
      config, config.endpoint, optional,
      concatenate_specs(
          list_client_settings(config, config.endpoint, any_number),
          {{"grant", optional, store_value(config.grant_path, parse_file_path), "FILE",
            "A token from `mpdgram grant`, for a key that is not in the operators file; reloaded "
            "when it changes"},
           {"timeout_s", optional, store_duration<seconds>(config.acquire_timeout, 0.1, 86400),
            "SECONDS", "How long to wait for the robot's lease (default: 5)"},
           {"command_channel_offset", optional,
            store_value(config.command_channel_offset, parse_channel_id), "NUMBER",
            "Show the driver's commands on channel N of an observed robot as channel N + "
            "NUMBER"}}));
}

Result<void> complete_config(GatewayServiceConfig& config) {
  if (!config.gateways_path.empty()) {
    auto list =
        load_gateway_list(config.gateways_path, membership::get_fleet_identity(config.endpoint));
    if (!list) {
      return tl::unexpected{list.error()};
    }
    config.gateway_list = std::move(*list);
  }
  return load_issuers(config.issuers, config.endpoint.fleet_name)
      .and_then([&] { return load_peers(config.robots_path, config.operators_path); })
      .and_then([&](std::vector<Peer> peers) {
        config.endpoint.robots = std::move(peers);
        return check_config(config);
      });
}

Result<void> complete_config(RobotServiceConfig& config) { return check_config(config); }

Result<void> complete_config(OperatorServiceConfig& config) {
  RobotConfig& endpoint = config.endpoint;
  if (endpoint.paths.empty()) {
    endpoint.paths.push_back({.name = "default"});
  }
  if (endpoint.state_directory.empty()) {
    const auto state_home = get_state_home();
    if (!state_home) {
      return tl::unexpected{state_home.error()};
    }
    const PublicKey key = derive_public_key(endpoint.private_key);
    endpoint.state_directory =
        *state_home / fmt::format("mpdgram/operator-{:02x}",
                                  fmt::join(std::span{key.bytes}.first(kKeyPrefixSize), ""));
  }
  if (!config.grant_path.empty()) {
    auto credential = load_grant(config.grant_path, derive_public_key(endpoint.private_key));
    if (!credential) {
      return tl::unexpected{credential.error()};
    }
    config.credential = std::move(*credential);
  }
  if (config.command_channel_offset == 0) {
    return make_error("command_channel_offset must be above the robots' channels, and so not 0");
  }
  return config.robot_name ? check_all(parse_peer_name(*config.robot_name)).and_then([&] {
    return check_config(config);
  })
                           : check_config(config);
}

}  // namespace mpdgram::daemon
