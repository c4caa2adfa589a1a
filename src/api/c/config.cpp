#include "api/c/config.h"

#include <iterator>

#include "api/c/arguments.h"

namespace mpdgram::api::c {
namespace {

static_assert(MPDGRAM_DEFAULT_PATH_PRIORITY == kDefaultPathPriority);
static_assert(MPDGRAM_DEFAULT_REPLY_TIMEOUT_NS == kDefaultReplyTimeout.count());
static_assert(MPDGRAM_DEFAULT_MAX_CONNECTIONS == kDefaultMaxConnections);

std::string read_string(const char* text) { return text == nullptr ? "" : text; }

template <typename Element, typename Convert>
auto read_array(const Element* elements, std::size_t count, const char* name, Convert convert) {
  std::vector<std::invoke_result_t<Convert, const Element&>> values;
  std::ranges::transform(require_array(elements, count, name), std::back_inserter(values), convert);
  return values;
}

TransportPolicy read_policy(const mpdgram_policy* caller_policy) {
  if (caller_policy == nullptr) {
    return {};
  }
  const auto policy = read_versioned(caller_policy, MPDGRAM_POLICY_INIT, "policy");
  return {
      .profile = require_enumerator<Profile>(policy.profile, "profile"),
      .weight = narrow_to_byte<std::uint8_t>(policy.weight),
      .scheduler = require_enumerator<SchedulerKind>(policy.scheduler, "scheduler"),
      .congestion = require_enumerator<CongestionKind>(policy.congestion, "congestion"),
      .reorder = require_enumerator<ReorderKind>(policy.reorder, "reorder"),
      .stated_clock_error = read_optional_duration<Duration>(policy.stated_clock_error_ns),
      .dscp = narrow_to_byte<std::uint8_t>(policy.dscp),
  };
}

std::vector<PathConfig> read_paths(const mpdgram_path_config* element, std::size_t path_count) {
  std::vector<PathConfig> paths;
  while (paths.size() < path_count) {
    const auto path = read_versioned(element, MPDGRAM_PATH_CONFIG_INIT, "paths");
    paths.push_back({
        .name = read_string(path.name),
        .device = read_string(path.device),
        .bind = read_string(path.bind),
        .via = read_array(path.via, path.via_count, "via", read_string),
        .priority = narrow_to_byte<std::uint8_t>(path.priority),
        .is_metered = path.is_metered,
        .reads_socket_queue = path.reads_socket_queue,
    });
    // The stride of the array is the size of the caller's version of the structure.
    element = reinterpret_cast<const mpdgram_path_config*>(
        reinterpret_cast<const std::byte*>(element) + path.struct_size);
  }
  return paths;
}

std::vector<GatewayAddress> read_gateways(const mpdgram_gateway_address* elements,
                                          std::size_t gateway_count, std::size_t gateway_size) {
  const std::size_t stride = require_size<mpdgram_gateway_address>(gateway_size, "gateways");
  const auto* bytes =
      reinterpret_cast<const std::byte*>(require_array(elements, gateway_count, "gateways").data());
  std::vector<GatewayAddress> gateways;
  for (std::size_t index = 0; index < gateway_count; ++index) {
    mpdgram_gateway_address gateway{};
    std::memcpy(&gateway, bytes + index * stride, stride);
    gateways.push_back(
        {std::bit_cast<PublicKey>(gateway.public_key), read_string(gateway.address)});
  }
  return gateways;
}

/// Copies the members that the configurations of robot and gateway have in common.
template <typename Config, typename CallerConfig>
Config read_common_config(const CallerConfig& config) {
  return {
      .private_key = read_private_key(config.private_key, "private_key"),
      .state_directory = read_string(config.state_directory),
      .policy = read_policy(config.policy),
      .log_retention = read_optional_duration<std::chrono::seconds>(config.log_retention_s),
      .capture_file = read_string(config.capture_file),
      .authorities =
          read_array(config.authorities, config.authority_count, "authorities",
                     [](const mpdgram_public_key& key) { return std::bit_cast<PublicKey>(key); }),
      .fleet_name = read_string(config.fleet_name),
  };
}

}  // namespace

RobotConfig read_robot_config(const mpdgram_robot_config* caller_config) {
  const auto input = read_versioned(caller_config, MPDGRAM_ROBOT_CONFIG_INIT, "config");
  auto config = read_common_config<RobotConfig>(input);
  config.gateways = read_gateways(input.gateways, input.gateway_count, input.gateway_size);
  config.paths = read_paths(input.paths, input.path_count);
  return config;
}

GatewayConfig read_gateway_config(const mpdgram_gateway_config* caller_config) {
  const auto input = read_versioned(caller_config, MPDGRAM_GATEWAY_CONFIG_INIT, "config");
  auto config = read_common_config<GatewayConfig>(input);
  config.previous_private_keys = read_array(
      input.previous_private_keys, input.previous_private_key_count, "previous_private_keys",
      [](const mpdgram_private_key& key) { return read_private_key(&key, "key"); });
  config.listen = read_string(input.listen);
  config.advertised_addresses =
      read_array(input.advertised_addresses, input.advertised_address_count, "advertised_addresses",
                 read_string);
  config.robots = read_robots(input.robots, input.robot_count);
  config.max_connections = input.max_connections;
  return config;
}

ClientConfig read_client_config(const mpdgram_client_config* caller_config) {
  const auto input = read_versioned(caller_config, MPDGRAM_CLIENT_CONFIG_INIT, "config");
  const auto channels = require_array(input.channels, input.channel_count, "channels");
  return {
      .socket_path = read_string(input.socket_path),
      .channels = {channels.begin(), channels.end()},
      .robots = read_array(input.robots, input.robot_count, "robots", read_string),
      .reply_timeout = Duration{input.reply_timeout_ns},
      .allows_absent_daemon = input.allows_absent_daemon,
  };
}

std::vector<Peer> read_robots(const mpdgram_peer* robots, std::size_t robot_count) {
  return read_array(robots, robot_count, "robots", [](const mpdgram_peer& robot) {
    return Peer{read_string(robot.name), std::bit_cast<PublicKey>(robot.public_key)};
  });
}

}  // namespace mpdgram::api::c
