#include "runtime/paths/gateway_resolver.h"

#include <algorithm>

namespace mpdgram::paths {
namespace {

constexpr Duration kPathLookupInterval = std::chrono::seconds{2};
/// Bounds the Requests that one false answer can cause.
constexpr std::size_t kMaxAddressesPerSource = 8;

template <typename Addresses>
void append_new_addresses(const Addresses& source, std::vector<SocketAddress>& addresses) {
  std::for_each_n(source.begin(), std::min(source.size(), kMaxAddressesPerSource),
                  [&](const SocketAddress& address) {
                    if (std::ranges::count(addresses, address) == 0) {
                      addresses.push_back(address);
                    }
                  });
}

}  // namespace

void GatewayResolver::set_destinations(const std::vector<PathSelector>& selectors) {
  auto previous_hosts = std::exchange(hosts_, {});
  literal_addresses_.clear();
  for (const PathSelector& selector : selectors) {
    for (const std::string& destination : selector.destinations) {
      if (const auto literal = parse_socket_address(destination)) {
        literal_addresses_[destination] = {*literal};
      } else if (!split_host_port(destination)) {
        literal_addresses_[destination] = {};
      } else {
        hosts_.insert(previous_hosts.extract(destination));
        hosts_.try_emplace(destination, destination, notifier_);
      }
    }
  }
}

NetworkView GatewayResolver::collect_addresses(TimePoint now) {
  NetworkView network{.addresses = literal_addresses_};
  DestinationAddresses& addresses = network.addresses;
  for (const auto& [destination, host] : hosts_) {
    addresses.try_emplace(destination);
  }
  std::set<SocketAddress> trusted_addresses;
  for (auto& [destination, candidates] : addresses) {
    append_new_addresses(verified_addresses_->get_addresses(destination), candidates);
    trusted_addresses.insert(candidates.begin(), candidates.end());
  }
  for (auto& [destination, host] : hosts_) {
    host.update_addresses(now);
    append_new_addresses(host.get_addresses(), addresses[destination]);
  }
  for (auto& [binding, lookups] : path_lookups_) {
    for (const auto& [close_time, resolver] : lookups.resolvers) {
      resolver->receive_answers();
    }
    for (const auto& [query, answer] : lookups.answers) {
      append_new_addresses(answer, addresses[std::get<std::string>(query)]);
    }
  }
  for (const auto& [destination, candidates] : addresses) {
    for (const SocketAddress& address : candidates) {
      if (!trusted_addresses.contains(address)) {
        network.unverified_addresses.insert(address);
      }
    }
  }
  return network;
}

void GatewayResolver::update_lookups(TimePoint now, const DiscoveredPaths& paths,
                                     const PathReports& reports, const NetworkView& network) {
  std::erase_if(path_lookups_, [&](const auto& entry) { return !paths.contains(entry.first); });
  for (const auto& [binding, path] : paths) {
    const PathReport report = reports.contains(binding) ? reports.at(binding) : PathReport{};
    auto gateways = report.reachability.other_gateways;
    if (report.reachability.gateway) {
      gateways.emplace(*report.reachability.gateway, report.reachability.responsive_address);
    }
    for (const auto& [gateway, address] : gateways) {
      const std::string& destination = path.destinations[static_cast<std::size_t>(gateway)];
      if (address && parse_socket_address(destination).value_or(SocketAddress{}) != *address) {
        verified_addresses_->add_address(destination, {*address, binding.path_name});
      }
    }
    PathLookups& lookups = path_lookups_[binding];
    lookups.resolvers.erase(lookups.resolvers.begin(), lookups.resolvers.upper_bound(now));
    const std::set<std::string> destinations = list_unanswered_names(path, report);
    for (const std::string& destination : destinations) {
      hosts_.at(destination).request_lookup(now);
    }
    lookups.is_unanswered = !destinations.empty();
    if (lookups.is_unanswered && now >= lookups.next_lookup_time) {
      lookups.next_lookup_time = now + kPathLookupInterval;
      start_lookups(now, binding, destinations, network, lookups);
    } else if (report.reachability.responsive_address) {
      if (const auto names = take_due_new_names(now, path, lookups); !names.empty()) {
        start_lookups(now, binding, names, network, lookups);
      }
    }
  }
}

std::set<std::string> GatewayResolver::take_due_new_names(TimePoint now, const DiscoveredPath& path,
                                                          PathLookups& lookups) const {
  std::set<std::string> names;
  for (const std::string& destination : path.destinations) {
    if (hosts_.contains(destination) && verified_addresses_->get_addresses(destination).empty()) {
      names.insert(destination);
    }
  }
  for (const auto& [query, answer] : lookups.answers) {
    names.erase(std::get<std::string>(query));
  }
  if (!std::ranges::includes(std::exchange(lookups.new_names, names), names)) {
    lookups.new_name_lookup_interval = kPathLookupInterval;
  } else if (names.empty() || now < lookups.new_name_lookup_time) {
    return {};
  }
  // The name of a former gateway may never resolve again.
  lookups.new_name_lookup_interval *= 2;
  lookups.new_name_lookup_time = now + lookups.new_name_lookup_interval;
  return names;
}

std::set<std::string> GatewayResolver::list_unanswered_names(const DiscoveredPath& path,
                                                             const PathReport& report) const {
  std::set<std::string> names;
  if (!report.is_available || path.properties.link_state == robot::LinkState::down) {
    return names;
  }
  const auto& [current, address, is_searching, other_gateways] = report.reachability;
  for (std::size_t index = 0; index < path.destinations.size(); ++index) {
    const auto gateway = static_cast<PeerId>(index);
    const auto other = other_gateways.find(gateway);
    const bool is_unanswered = other != other_gateways.end()
                                   ? !other->second
                                   : !address && current.value_or(gateway) == gateway;
    if (hosts_.contains(path.destinations[index]) && (is_searching || is_unanswered)) {
      names.insert(path.destinations[index]);
    }
  }
  return names;
}

void GatewayResolver::start_lookups(TimePoint now, const PathBinding& binding,
                                    const std::set<std::string>& destinations,
                                    const NetworkView& network, PathLookups& lookups) {
  const std::set<io::NameServer> name_servers = io::list_name_servers();
  std::erase_if(lookups.answers, [&](const auto& entry) {
    const auto& address = std::get<SocketAddress>(entry.first);
    return std::ranges::count(name_servers, address, &io::NameServer::address) == 0;
  });
  // A resolver's sockets have neither the path's port nor its DSCP.
  PathBinding query_binding = binding;
  query_binding.address.port = 0;
  for (const auto& [name_server, scope] : name_servers) {
    const std::string& device = binding.device.empty() ? scope : binding.device;
    // The kernel chooses the link-local source of a query that has a scope.
    const auto sources = scope.empty()
                             ? list_source_addresses(query_binding, name_server, 0, network)
                             : std::vector{SocketAddress{}};
    if (sources.empty() || (!scope.empty() && scope != device)) {
      continue;
    }
    auto resolver = io::LinkResolver::open({name_server, device, sources.front()}, poller_);
    if (!resolver) {
      continue;  // The next call tries again.
    }
    for (const std::string& destination : destinations) {
      for (const AddressFamily family : {AddressFamily::ipv4, AddressFamily::ipv6}) {
        const std::tuple query{name_server, destination, family};
        (*resolver)->start_lookup(
            *split_host_port(destination), family,
            [&lookups, query](auto addresses) { lookups.answers[query] = std::move(addresses); });
      }
    }
    lookups.resolvers.emplace(now + io::kLinkLookupTimeout, std::move(*resolver));
  }
}

void GatewayResolver::handle_network_change(TimePoint now) {
  for (auto& [destination, host] : hosts_) {
    host.handle_network_change(now);
  }
}

TimePoint GatewayResolver::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& [destination, host] : hosts_) {
    timeout = std::min(timeout, host.get_next_timeout());
  }
  for (const auto& [binding, lookups] : path_lookups_) {
    timeout = std::min({timeout, lookups.is_unanswered ? lookups.next_lookup_time : kNever,
                        lookups.resolvers.empty() ? kNever : lookups.resolvers.begin()->first});
  }
  return timeout;
}

}  // namespace mpdgram::paths
