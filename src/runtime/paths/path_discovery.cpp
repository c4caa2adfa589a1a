#include "runtime/paths/path_discovery.h"

#include <fnmatch.h>
#include <net/if.h>

#include <algorithm>

#include "base/address_checks.h"
#include "base/error.h"
#include "base/host_name.h"
#include "base/path_slot.h"
#include "base/quote.h"
#include "core/wire/control_options.h"
#include "runtime/paths/path_registry.h"

namespace mpdgram::paths {
namespace {

/// Leaves space for "/INTERFACE".
constexpr std::size_t kMaxConfiguredNameSize = wire::kMaxPathNameSize - IFNAMSIZ;

bool is_pattern(const std::string& device) {
  return device.find_first_of("*?[") != std::string::npos;
}

bool is_unique_local(const SocketAddress& address) {
  return address.family == AddressFamily::ipv6 && (address.ip[0] & 0xFEU) == 0xFC;
}

Result<void> validate_destination(const std::string& destination) {
  const auto parts = parse_host_port(destination);
  if (!parts) {
    return tl::unexpected{parts.error()};
  }
  if (parts->port == 0) {
    return make_error("{}: the port must not be 0", quote_text(destination));
  }
  return {};
}

Result<void> validate_device(const std::string& device) {
  const bool has_brackets = device.find('[') != std::string::npos;  // As in "wwan[[:digit:]]".
  const auto is_permitted = [&](char character) {
    return character > ' ' && character <= '~' && character != '/' && character != '%' &&
           (character != ':' || has_brackets);
  };
  if (!std::ranges::all_of(device, is_permitted) || device == "." || device == "..") {
    return make_error(
        "device {} is not a name of a network interface, as 'ip link' lists them: expected "
        "printable ASCII without spaces, '/', ':' or '%'",
        quote_text(device));
  }
  if (!has_brackets && std::ssize(device) - std::ranges::count(device, '*') >= IFNAMSIZ) {
    return make_error("device {} is longer than {} characters", quote_text(device), IFNAMSIZ - 1);
  }
  return {};
}

Result<PathSelector> make_path_selector(const PathConfig& path,
                                        const std::vector<GatewayAddress>& gateways) {
  if (path.name.empty() || path.name.find(PathRegistry::kGroupSeparator) != std::string::npos) {
    return make_error("the name must not be empty or contain '{}'", PathRegistry::kGroupSeparator);
  }
  if (path.name.size() > kMaxConfiguredNameSize) {
    return make_error("the name is longer than {} bytes", kMaxConfiguredNameSize);
  }
  if (path.priority > kMaxPathPriority) {
    return make_error("priority {} is not between 0 and {}", path.priority, kMaxPathPriority);
  }
  if (const auto valid = validate_device(path.device); !valid) {
    return tl::unexpected{valid.error()};
  }
  if (path.via.size() > 1 && path.via.size() != gateways.size()) {
    return make_error("via has {} relays for {} gateways; give one for all, or one for each",
                      path.via.size(), gateways.size());
  }
  PathSelector selector{.config = path};
  if (!path.bind.empty()) {
    const auto address = parse_ip_address(path.bind).or_else(
        [&](const Error& /*error*/) { return parse_socket_address(path.bind); });
    if (!address) {
      return make_error("bind {} is not an IP address with an optional port",
                        quote_text(path.bind));
    }
    selector.bind_address = *address;
  }
  for (std::size_t index = 0; index < gateways.size(); ++index) {
    selector.destinations.push_back(path.via.empty() ? gateways[index].address
                                                     : path.via[index % path.via.size()]);
    if (const auto valid = validate_destination(selector.destinations.back()); !valid) {
      return tl::unexpected{valid.error()};
    }
  }
  return selector;
}

io::RouteQuery make_route_query(const PathBinding& binding, const SocketAddress& destination,
                                SocketAddress source, std::uint8_t dscp) {
  source.port = binding.address.port;
  return {destination, source, binding.interface_index, dscp};
}

bool has_bind_address(const PathBinding& binding, const NetworkView& network) {
  SocketAddress address = binding.address;
  address.port = 0;
  const auto has_address = [&](const io::Interface& interface) {
    return std::ranges::count(interface.addresses, address) > 0;
  };
  return address.family == AddressFamily::unspecified ||
         std::ranges::any_of(network.interfaces, has_address) || network.is_local_address(address);
}

std::string describe_missing_route(const PathSelector& selector, const NetworkView& network) {
  const auto resolved = std::ranges::find_if(selector.destinations, [&](const std::string& name) {
    return !network.addresses.at(name).empty();
  });
  return resolved != selector.destinations.end()
             ? fmt::format("this host has no route to {}", *resolved)
             : fmt::format("the host name of {} does not resolve; check it and the DNS servers",
                           selector.destinations.front());
}

DiscoveredPath examine_path(const PathSelector& selector, const PathBinding& binding,
                            const io::Interface& interface, const NetworkView& network) {
  DiscoveredPath path{.properties = {.name = binding.path_name,
                                     .link_state = robot::LinkState::down,
                                     .priority = selector.config.priority,
                                     .is_metered = selector.config.is_metered,
                                     .reads_socket_queue = selector.config.reads_socket_queue,
                                     .is_relayed = !selector.config.via.empty(),
                                     .mtu = interface.mtu},
                      .destinations = selector.destinations};
  path.properties.gateway_addresses.resize(selector.destinations.size());
  if (!interface.is_running || interface.addresses.empty() || !has_bind_address(binding, network)) {
    path.fault = "its device is absent or down, or lacks its address";
    return path;
  }
  path.properties.link_state = robot::LinkState::no_route;
  for (std::size_t index = 0; index < selector.destinations.size(); ++index) {
    for (const SocketAddress& destination : network.addresses.at(selector.destinations[index])) {
      const auto sources = list_source_addresses(binding, destination, selector.dscp, network);
      if (sources.empty()) {
        continue;
      }
      path.properties.gateway_addresses[index].push_back(destination);
      path.properties.link_state = robot::LinkState::up;
      if (sources.front() != binding.address) {
        path.routing.source_addresses[destination] = sources;
      }
      if (network.unverified_addresses.contains(destination) &&
          network.is_on_link(
              make_route_query(binding, destination, sources.front(), selector.dscp))) {
        path.routing.unverified_neighbors.insert(destination);
      }
    }
  }
  if (path.properties.link_state == robot::LinkState::no_route) {
    path.fault = describe_missing_route(selector, network);
  }
  return path;
}

std::vector<io::Interface> match_interfaces(const std::string& device,
                                            const std::vector<PathSelector>& selectors,
                                            std::vector<io::Interface> interfaces) {
  if (device.empty()) {
    // Stands for whichever interface and source address the routing table selects.
    return {{.is_running = true, .addresses = {SocketAddress{}}}};
  }
  std::erase_if(interfaces, [&](const io::Interface& interface) {
    const auto names_interface = [&](const PathSelector& other) {
      return other.config.device == interface.name;
    };
    return fnmatch(device.c_str(), interface.name.c_str(), 0) != 0 ||
           (is_pattern(device) && std::ranges::any_of(selectors, names_interface));
  });
  return interfaces;
}

}  // namespace

Result<std::vector<PathSelector>> make_path_selectors(const RobotConfig& config) {
  if (config.paths.empty() || config.paths.size() > kMaxSubflows) {
    return make_error("a robot needs 1 to {} paths, and has {}", kMaxSubflows, config.paths.size());
  }
  for (const GatewayAddress& gateway : config.gateways) {
    if (const auto valid = validate_destination(gateway.address); !valid) {
      return make_error("gateway address {}", valid.error().message);
    }
  }
  std::vector<PathSelector> selectors;
  for (const PathConfig& path : config.paths) {
    if (std::ranges::count(config.paths, path.name, &PathConfig::name) > 1) {
      return make_error("more than one path is named {}", quote_text(path.name));
    }
    auto selector = make_path_selector(path, config.gateways);
    if (!selector) {
      return make_error("path {}: {}", quote_text(path.name), selector.error().message);
    }
    selector->dscp = config.policy.dscp;
    selectors.push_back(std::move(*selector));
  }
  return selectors;
}

std::vector<SocketAddress> list_source_addresses(const PathBinding& binding,
                                                 const SocketAddress& destination,
                                                 std::uint8_t dscp, const NetworkView& network) {
  if (binding.address.family != AddressFamily::unspecified &&
      binding.address.family != destination.family) {
    return {};
  }
  std::vector<SocketAddress> sources;
  const auto interface =
      std::ranges::find(network.interfaces, binding.interface_index, &io::Interface::index);
  if (interface != network.interfaces.end()) {
    std::ranges::copy_if(
        interface->addresses, std::back_inserter(sources),
        [&](const SocketAddress& source) { return source.family == destination.family; });
    if (sources.empty()) {
      return {};
    }
  }
  const auto has_route = [&](const SocketAddress& source) {
    return network.has_route(make_route_query(binding, destination, source, dscp));
  };
  const bool needs_no_rule = has_route(binding.address);
  if (sources.empty() || !is_wildcard(binding.address) ||
      (needs_no_rule && destination.family == AddressFamily::ipv4)) {
    return needs_no_rule ? std::vector{binding.address} : std::vector<SocketAddress>{};
  }
  std::erase_if(sources,
                [&](const SocketAddress& source) { return !needs_no_rule && !has_route(source); });
  std::ranges::stable_partition(sources, [&](const SocketAddress& source) {
    return is_unique_local(source) == is_unique_local(destination);
  });
  if (sources.size() > 1) {
    const auto preferred = network.find_preferred_source(
        make_route_query(binding, destination, binding.address, dscp));
    std::ranges::stable_partition(sources,
                                  [&](const SocketAddress& source) { return source == preferred; });
  }
  return sources;
}

DiscoveredPaths discover_paths(const std::vector<PathSelector>& selectors,
                               const NetworkView& network) {
  DiscoveredPaths paths;
  for (const PathSelector& selector : selectors) {
    const PathConfig& config = selector.config;
    const auto add_path = [&](const std::string& name, const io::Interface& interface) {
      const PathBinding binding{name, interface.name, interface.index, selector.bind_address};
      paths.emplace(binding, examine_path(selector, binding, interface, network));
    };
    const auto interfaces = match_interfaces(config.device, selectors, network.interfaces);
    for (const io::Interface& interface : interfaces) {
      add_path(is_pattern(config.device)
                   ? config.name + PathRegistry::kGroupSeparator + interface.name
                   : config.name,
               interface);
    }
    if (interfaces.empty()) {
      add_path(config.name, io::Interface{});
    }
  }
  return paths;
}

std::vector<PathSelector> extend_selectors(std::vector<PathSelector> selectors,
                                           std::span<const GatewayAddress> gateways) {
  for (PathSelector& selector : selectors) {
    std::vector<std::string>& destinations = selector.destinations;
    const std::vector<std::string>& relays = selector.config.via;
    while (destinations.size() < gateways.size()) {
      const GatewayAddress& gateway = gateways[destinations.size()];
      if (relays.size() <= 1) {
        destinations.push_back(relays.empty() ? gateway.address : relays.front());
      } else {
        const auto index =
            membership::find_same_gateway(gateways.first(destinations.size()), gateway);
        destinations.push_back(index ? destinations[*index] : "");
      }
    }
  }
  return selectors;
}

}  // namespace mpdgram::paths
