#pragma once

// The host's interfaces and routes. The queries wait for the kernel's routing lock, which a stalled
// modem driver can hold, so they do not belong on a packet thread.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/packet_io.h"

struct mnl_socket;

namespace mpdgram::io {

struct Interface {
  std::string name;
  unsigned index = 0;
  bool is_running = false;  ///< Administratively up, and with a carrier.
  std::size_t mtu = kMaxMtu;
  /// Except link-local IPv6 addresses, and those that have not passed duplicate address detection.
  /// Deprecated ones are last.
  std::vector<SocketAddress> addresses;
};

/// Returns the interfaces, sorted by name.
[[nodiscard]] Result<std::vector<Interface>> list_interfaces();

/// Returns true if a socket can be bound to the IP address of `address`, and receive there.
[[nodiscard]] bool is_local_address(SocketAddress address);

struct RouteQuery {
  SocketAddress destination;
  SocketAddress source;          ///< A wildcard: any.
  unsigned interface_index = 0;  ///< 0: any.
  std::uint8_t dscp = 0;
};

/// Returns false if the kernel finds no route. A successful send does not prove that it has one: on
/// a socket bound to a device, IPv4 assumes that an unroutable destination is on the link.
[[nodiscard]] bool has_route(const RouteQuery& query);

/// Returns true if the route is a subnet's, without a router, so that packets may wait for the
/// destination's own answer to ARP or neighbor discovery.
[[nodiscard]] bool is_on_link(const RouteQuery& query);

/// Returns the `src` of the route, if it has one.
[[nodiscard]] std::optional<SocketAddress> find_preferred_source(const RouteQuery& query);

using NetlinkSocket = std::unique_ptr<mnl_socket, int (*)(mnl_socket*)>;

/// Reports changes of links, addresses, routes and routing rules.
class NetworkChangeListener {
 public:
  [[nodiscard]] static Result<NetworkChangeListener> open();

  /// The descriptor is readable from a change until poll_change.
  [[nodiscard]] int get_descriptor() const;
  /// Returns true if anything has changed since the previous call.
  bool poll_change();

 private:
  explicit NetworkChangeListener(NetlinkSocket socket) : socket_(std::move(socket)) {}

  NetlinkSocket socket_;
};

}  // namespace mpdgram::io
