#pragma once

// Maps a robot's configured paths to the interfaces and routes that exist.

#include <functional>
#include <map>
#include <optional>
#include <set>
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
  std::uint8_t dscp = 0;  ///< Of the path's sockets.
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
  std::function<bool(const io::RouteQuery&)> is_on_link = io::is_on_link;
  std::function<std::optional<SocketAddress>(const io::RouteQuery&)> find_preferred_source =
      io::find_preferred_source;
  /// Those of `addresses` that only a name server has stated.
  std::set<SocketAddress> unverified_addresses;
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

/// How a path's sockets send to the gateway addresses that need more than the kernel's defaults.
struct PathRouting {
  /// By gateway address, the source addresses to try in turn.
  std::map<SocketAddress, std::vector<SocketAddress>> source_addresses;
  /// Unverified addresses on the path's link. If nobody has one, its packets stay in the socket's
  /// send buffer until ARP or neighbor discovery fails.
  std::set<SocketAddress> unverified_neighbors;
};

struct DiscoveredPath {
  robot::LocalPath properties;
  std::vector<std::string> destinations;  ///< As in PathSelector.
  PathRouting routing;
  std::string fault;  ///< Why the path reaches no gateway, if it does not.
};

using DiscoveredPaths = std::map<PathBinding, DiscoveredPath>;

/// Returns the source addresses with which `binding` has a route to `destination` for packets
/// with `dscp`, best first. That is `binding.address`, unless only a routing rule for an address of
/// its interface leads to a route, or the kernel could choose the IPv6 address of another
/// interface.
[[nodiscard]] std::vector<SocketAddress> list_source_addresses(const PathBinding& binding,
                                                               const SocketAddress& destination,
                                                               std::uint8_t dscp,
                                                               const NetworkView& network);

/// Returns at least one path for each of `selectors`. A pattern skips the interfaces that another
/// selector names literally.
[[nodiscard]] DiscoveredPaths discover_paths(const std::vector<PathSelector>& selectors,
                                             const NetworkView& network);

}  // namespace mpdgram::paths
