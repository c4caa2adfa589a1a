#pragma once

// Maps a robot's configured paths to the interfaces and routes that exist.

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/robot/robot_core.h"
#include "mpdgram/robot.h"
#include "runtime/io/network_state.h"

namespace mpdgram::paths {

/// A validated PathConfig.
struct PathSelector {
  PathConfig config;
  SocketAddress bind_address;  ///< Unspecified: any.
  /// For each gateway, the "HOST:PORT" to send to. Empty: the path does not reach it.
  std::vector<std::string> destinations;
};

/// Validates the paths and the gateway addresses of `config`.
[[nodiscard]] Result<std::vector<PathSelector>> make_path_selectors(const RobotConfig& config);

/// Appends the destinations of the learned gateways, which follow the configured ones in
/// `gateways`.
[[nodiscard]] std::vector<PathSelector> extend_selectors(std::vector<PathSelector> selectors,
                                                         std::span<const GatewayAddress> gateways);

/// The addresses of each of PathSelector::destinations.
using DestinationAddresses = std::map<std::string, std::vector<SocketAddress>>;

/// The state of the host's network.
struct NetworkView {
  std::vector<io::Interface> interfaces;
  DestinationAddresses addresses;
  std::function<bool(const SocketAddress&)> is_local_address = io::is_local_address;
  std::function<bool(const io::RouteQuery&)> has_route = io::has_route;
};

/// What a path's socket is bound to. Two modems may have the same address, and a modem may return
/// with the same name and a new index, so only the whole value identifies a path.
struct PathBinding {
  std::string path_name;
  std::string device;
  unsigned interface_index = 0;
  SocketAddress address;
  friend auto operator<=>(const PathBinding&, const PathBinding&) = default;
};

struct DiscoveredPath {
  robot::LocalPath properties;
  std::vector<std::string> destinations;  ///< As in PathSelector.
  /// The source address for each gateway address that has no route without one.
  std::map<SocketAddress, SocketAddress> source_addresses;
};

using DiscoveredPaths = std::map<PathBinding, DiscoveredPath>;

/// Returns the source address with which `binding` has a route to `destination`: `binding.address`,
/// or an address of its interface if only a routing rule for that source leads to a route.
[[nodiscard]] std::optional<SocketAddress> find_source_address(const PathBinding& binding,
                                                               const SocketAddress& destination,
                                                               const NetworkView& network);

/// Returns at least one path for each of `selectors`. A pattern skips the interfaces that another
/// selector names literally.
[[nodiscard]] DiscoveredPaths discover_paths(const std::vector<PathSelector>& selectors,
                                             const NetworkView& network);

}  // namespace mpdgram::paths
