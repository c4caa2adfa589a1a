#include "runtime/io/network_state.h"

#include <ifaddrs.h>
#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <map>

#include "base/address_checks.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::io {
namespace {

/// Holds one route message. The content of notifications is not read, so they may be truncated.
using MessageBuffer = std::array<std::uint32_t, 512>;

Result<NetlinkSocket> open_netlink_socket(int flags) {
  NetlinkSocket socket{mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC | flags), mnl_socket_close};
  if (!socket || mnl_socket_bind(socket.get(), 0, MNL_SOCKET_AUTOPID) != 0) {
    return make_system_error("cannot open a netlink socket");
  }
  return socket;
}

void add_address(Interface& interface, const sockaddr& native) {
  if (native.sa_family != AF_INET && native.sa_family != AF_INET6) {
    return;
  }
  const SocketAddress address = read_socket_address(native);
  const in6_addr ipv6 = to_native_address(address).ipv6.sin6_addr;
  if (address.family == AddressFamily::ipv4 || !IN6_IS_ADDR_LINKLOCAL(&ipv6)) {
    interface.addresses.push_back(address);
  }
}

/// Returns true if the route in `reply` leaves through another interface than `interface_index`.
bool has_other_interface(const nlmsghdr& reply, unsigned interface_index) {
  const auto check_attribute = [](const nlattr* attribute, void* expected_index) {
    const bool is_other = mnl_attr_get_type(attribute) == RTA_OIF &&
                          mnl_attr_get_u32(attribute) != *static_cast<unsigned*>(expected_index);
    return is_other ? MNL_CB_STOP : MNL_CB_OK;
  };
  return mnl_attr_parse(&reply, sizeof(rtmsg), check_attribute, &interface_index) == MNL_CB_STOP;
}

void write_route_request(nlmsghdr& request, const RouteQuery& query) {
  const std::size_t address_size =
      query.destination.family == AddressFamily::ipv6 ? sizeof(in6_addr) : sizeof(in_addr);
  request.nlmsg_type = RTM_GETROUTE;
  request.nlmsg_flags = NLM_F_REQUEST;
  auto& route = *static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(&request, sizeof(rtmsg)));
  route.rtm_family = to_native_family(query.destination.family);
  route.rtm_flags = RTM_F_FIB_MATCH;
  mnl_attr_put(&request, RTA_DST, address_size, query.destination.ip.data());
  if (!is_wildcard(query.source)) {
    mnl_attr_put(&request, RTA_SRC, address_size, query.source.ip.data());
  }
  mnl_attr_put_u32(&request, RTA_OIF, query.interface_index);
}

}  // namespace

Result<std::vector<Interface>> list_interfaces() {
  ifaddrs* list = nullptr;
  const FileDescriptor query_socket{socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  if (!query_socket.is_open() || getifaddrs(&list) != 0) {
    return make_system_error("cannot list the network interfaces");
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner{list, freeifaddrs};
  std::map<std::string, Interface> interfaces_by_name;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const std::string label = entry->ifa_name;  // An address can be labelled "INTERFACE:ALIAS".
    Interface& interface = interfaces_by_name[label.substr(0, label.find(':'))];
    interface.is_running = (entry->ifa_flags & IFF_RUNNING) != 0;
    if (entry->ifa_addr != nullptr) {
      add_address(interface, *entry->ifa_addr);
    }
  }
  std::vector<Interface> interfaces;
  for (auto& [name, interface] : interfaces_by_name) {
    interface.name = name;
    interface.index = if_nametoindex(name.c_str());
    ifreq request{};
    name.copy(request.ifr_name, IFNAMSIZ - 1);
    if (interface.index != 0 && ioctl(query_socket.get(), SIOCGIFMTU, &request) == 0) {
      interface.mtu = static_cast<std::size_t>(request.ifr_mtu);
      interfaces.push_back(std::move(interface));
    }
  }
  return interfaces;
}

bool is_local_address(SocketAddress address) {
  address.port = 0;
  return UdpSocket::open({.local_address = address}).has_value();
}

bool has_route(const RouteQuery& query) {
  MessageBuffer buffer{};
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer.data());
  write_route_request(*message, query);
  const auto socket = open_netlink_socket(0);
  const bool has_answer = socket &&
                          mnl_socket_sendto(socket->get(), message, message->nlmsg_len) > 0 &&
                          mnl_socket_recvfrom(socket->get(), buffer.data(), sizeof(buffer)) > 0;
  // A query that fails, for example at the descriptor limit, must not disable a working path.
  if (!has_answer || message->nlmsg_type != RTM_NEWROUTE) {
    return !has_answer;
  }
  // With a source address, an IPv6 query only prefers the interface, which a socket requires.
  const bool is_loose = query.source.family == AddressFamily::ipv6 && !is_wildcard(query.source) &&
                        query.interface_index != 0;
  return !is_loose || !has_other_interface(*message, query.interface_index);
}

Result<NetworkChangeListener> NetworkChangeListener::open() {
  auto socket = open_netlink_socket(SOCK_NONBLOCK);
  if (!socket) {
    return tl::unexpected{socket.error()};
  }
  for (int group : {RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR, RTNLGRP_IPV4_ROUTE,
                    RTNLGRP_IPV6_ROUTE, RTNLGRP_IPV4_RULE, RTNLGRP_IPV6_RULE}) {
    if (mnl_socket_setsockopt(socket->get(), NETLINK_ADD_MEMBERSHIP, &group, sizeof(group)) != 0) {
      return make_system_error("cannot subscribe to network changes");
    }
  }
  return NetworkChangeListener{std::move(*socket)};
}

int NetworkChangeListener::get_descriptor() const { return mnl_socket_get_fd(socket_.get()); }

bool NetworkChangeListener::poll_change() {
  bool has_changed = false;
  MessageBuffer buffer;
  // ENOBUFS reports that notifications were lost, and ENOSPC that one was truncated.
  while (mnl_socket_recvfrom(socket_.get(), buffer.data(), sizeof(buffer)) >= 0 ||
         errno == ENOBUFS || errno == ENOSPC) {
    has_changed = true;
  }
  return has_changed;
}

}  // namespace mpdgram::io
