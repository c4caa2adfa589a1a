#include "daemon/config/config_checks.h"

#include <algorithm>

#include "base/address_checks.h"
#include "base/error.h"
#include "core/crypto/key_pair.h"
#include "core/endpoint/basic_core.h"
#include "runtime/paths/path_discovery.h"

namespace mpdgram::daemon {
namespace {

Result<void> check_state_directory(const std::filesystem::path& state_directory) {
  std::filesystem::path prefix;
  for (const auto& component : state_directory) {
    std::error_code error;
    const auto status = std::filesystem::status(prefix /= component, error);
    if (exists(status) && !is_directory(status)) {
      return make_error("state_dir: {} is not a directory", prefix.string());
    }
  }
  return {};
}

Result<void> check_gateway_keys(const RobotConfig& config) {
  const PublicKey own_key = derive_public_key(config.private_key);
  for (const GatewayAddress& gateway : config.gateways) {
    if (gateway.public_key == own_key) {
      return make_error("gateway {}: expected the gateway's public key, but found this host's own",
                        gateway.address);
    }
    if (crypto::has_small_order(gateway.public_key)) {
      return make_error("gateway {}: {} is not a valid public key", gateway.address,
                        to_string(gateway.public_key));
    }
    if (std::ranges::count(config.gateways, gateway.public_key, &GatewayAddress::public_key) > 1) {
      return make_error("gateway {}: its public key is listed twice", gateway.address);
    }
  }
  return {};
}

Result<void> check_local_ports(std::span<const ChannelConfig> channels,
                               std::span<const paths::PathSelector> selectors) {
  std::vector<SocketAddress> addresses;
  for (const ChannelConfig& channel : channels) {
    if (channel.listen) {
      addresses.push_back(*channel.listen);
    }
  }
  for (const paths::PathSelector& selector : selectors) {
    if (selector.config.device.empty()) {  // Sockets on different devices can share a port.
      addresses.push_back(selector.bind_address);
    }
  }
  for (const SocketAddress& address : addresses) {
    const auto overlaps = [&](const SocketAddress& other) {
      return other.port == address.port && other.family == address.family &&
             (other.ip == address.ip || is_wildcard(other));
    };
    if (address.port != 0 && std::ranges::count_if(addresses, overlaps) > 1) {
      return make_error("two channels or paths have the local address {}", to_string(address));
    }
  }
  return {};
}

Result<void> check_client_config(const ServiceConfig& service, const RobotConfig& config) {
  const auto selectors = paths::make_path_selectors(config);
  return check_all(endpoint::validate_private_key(config.private_key), check_gateway_keys(config),
                   membership::get_fleet_identity(config).validate(),
                   check_state_directory(config.state_directory), selectors)
      .and_then([&] { return check_local_ports(service.channels, *selectors); });
}

}  // namespace

Result<void> check_config(const GatewayServiceConfig& config) {
  return check_all(endpoint::validate_private_key(config.endpoint.private_key),
                   check_state_directory(config.endpoint.state_directory),
                   membership::get_fleet_identity(config.endpoint).validate());
}

Result<void> check_config(const RobotServiceConfig& config) {
  return check_client_config(config, config.endpoint);
}

Result<void> check_config(const OperatorServiceConfig& config) {
  return check_client_config(config, config.endpoint);
}

}  // namespace mpdgram::daemon
