#include "runtime/io/network_state.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "base/address_checks.h"
#include "base/error.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::io {
namespace {

/// Holds one route message. The content of notifications is not read, so they may be truncated.
using MessageBuffer = std::array<std::uint32_t, 512>;
constexpr std::size_t kDumpBufferSize = 32 << 10;

Result<NetlinkSocket> open_netlink_socket(int flags) {
  NetlinkSocket socket{mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC | flags), mnl_socket_close};
  if (!socket || mnl_socket_bind(socket.get(), 0, MNL_SOCKET_AUTOPID) != 0) {
    return make_system_error("cannot open a netlink socket");
  }
  return socket;
}

/// Returns the attribute `type` of `message`, whose payload starts with a `Header`, or null.
template <typename Header>
const nlattr* find_attribute(const nlmsghdr& message, std::uint16_t type) {
  std::pair<std::uint16_t, const nlattr*> search{type, nullptr};
  const auto check_attribute = [](const nlattr* attribute, void* data) {
    auto& [expected_type, match] = *static_cast<decltype(search)*>(data);
    match = mnl_attr_get_type(attribute) == expected_type ? attribute : match;
    return MNL_CB_OK;
  };
  mnl_attr_parse(&message, sizeof(Header), check_attribute, &search);
  return search.second;
}

SocketAddress read_address(const nlattr& attribute, AddressFamily family) {
  SocketAddress address{.family = family};
  std::memcpy(address.ip.data(), mnl_attr_get_payload(&attribute),
              family == AddressFamily::ipv6 ? sizeof(in6_addr) : sizeof(in_addr));
  return address;
}

using InterfaceTable = std::map<unsigned, Interface>;

int add_link(const nlmsghdr* message, void* table) {
  const auto& link = *static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(message));
  const nlattr* name = find_attribute<ifinfomsg>(*message, IFLA_IFNAME);
  const nlattr* mtu = find_attribute<ifinfomsg>(*message, IFLA_MTU);
  if (name != nullptr && mtu != nullptr) {
    const auto index = static_cast<unsigned>(link.ifi_index);
    (*static_cast<InterfaceTable*>(table))[index] = {
        mnl_attr_get_str(name), index, (link.ifi_flags & IFF_RUNNING) != 0, mnl_attr_get_u32(mtu)};
  }
  return MNL_CB_OK;
}

/// By whether the address is deprecated: its interface's index, and the address.
using AddressTable = std::multimap<bool, std::pair<unsigned, SocketAddress>>;

int add_address(const nlmsghdr* message, void* table) {
  const auto& header = *static_cast<const ifaddrmsg*>(mnl_nlmsg_get_payload(message));
  // On a point-to-point link, IFA_ADDRESS is the peer's.
  const nlattr* local = find_attribute<ifaddrmsg>(*message, IFA_LOCAL);
  local = local != nullptr ? local : find_attribute<ifaddrmsg>(*message, IFA_ADDRESS);
  const bool is_ipv6 = header.ifa_family == AF_INET6 && header.ifa_scope != RT_SCOPE_LINK;
  // A duplicate address stays tentative. An optimistic one (RFC 4429) is tentative, but usable.
  const bool is_usable =
      (header.ifa_flags & (IFA_F_TENTATIVE | IFA_F_OPTIMISTIC)) != IFA_F_TENTATIVE;
  if (local != nullptr && is_usable && (is_ipv6 || header.ifa_family == AF_INET)) {
    const SocketAddress address =
        read_address(*local, is_ipv6 ? AddressFamily::ipv6 : AddressFamily::ipv4);
    static_cast<AddressTable*>(table)->insert(
        {(header.ifa_flags & IFA_F_DEPRECATED) != 0, {header.ifa_index, address}});
  }
  return MNL_CB_OK;
}

/// Passes each message of the dump `type` to `handle_message`, with `table`.
template <typename Header>
Result<void> read_dump(mnl_socket* socket, std::uint16_t type, mnl_cb_t handle_message,
                       void* table) {
  std::vector<std::byte> buffer(kDumpBufferSize);
  nlmsghdr* const request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, sizeof(Header));
  int status =
      mnl_socket_sendto(socket, request, request->nlmsg_len) > 0 ? MNL_CB_OK : MNL_CB_ERROR;
  while (status == MNL_CB_OK) {
    const ssize_t size = mnl_socket_recvfrom(socket, buffer.data(), buffer.size());
    status = size > 0 ? mnl_cb_run(buffer.data(), size, 0, 0, handle_message, table) : MNL_CB_ERROR;
  }
  if (status == MNL_CB_ERROR) {
    return make_system_error("cannot list the network interfaces");
  }
  return {};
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
  // Routing rules can select by these. The kernel adds the caller's user, and no socket has a mark.
  route.rtm_tos = to_traffic_class(query.dscp);
  mnl_attr_put_u8(&request, RTA_IP_PROTO, IPPROTO_UDP);
  mnl_attr_put_u16(&request, RTA_SPORT, htons(query.source.port));
  mnl_attr_put_u16(&request, RTA_DPORT, htons(query.destination.port));
}

/// Returns the kernel's answer, which is in `buffer`, or null if the query fails.
const nlmsghdr* query_route(const RouteQuery& query, MessageBuffer& buffer) {
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer.data());
  write_route_request(*message, query);
  const auto socket = open_netlink_socket(0);
  const bool has_answer = socket &&
                          mnl_socket_sendto(socket->get(), message, message->nlmsg_len) > 0 &&
                          mnl_socket_recvfrom(socket->get(), buffer.data(), sizeof(buffer)) > 0;
  return has_answer ? message : nullptr;
}

}  // namespace

Result<std::vector<Interface>> list_interfaces() {
  InterfaceTable table;
  AddressTable addresses;
  const auto socket = open_netlink_socket(0);
  return check_all(socket)
      .and_then([&] { return read_dump<ifinfomsg>(socket->get(), RTM_GETLINK, add_link, &table); })
      .and_then(
          [&] { return read_dump<ifaddrmsg>(socket->get(), RTM_GETADDR, add_address, &addresses); })
      .map([&] {
        for (const auto& [is_deprecated, entry] : addresses) {
          if (const auto interface = table.find(entry.first); interface != table.end()) {
            interface->second.addresses.push_back(entry.second);
          }
        }
        std::vector<Interface> interfaces;
        for (auto& [index, interface] : table) {
          interfaces.push_back(std::move(interface));
        }
        std::ranges::sort(interfaces, {}, &Interface::name);
        return interfaces;
      });
}

bool is_local_address(SocketAddress address) {
  address.port = 0;
  const bool can_bind = UdpSocket::open({.local_address = address}).has_value();
  if (!can_bind || is_wildcard(address) || is_loopback(address)) {
    return can_bind;
  }
  // With ip_nonlocal_bind, any address can be bound. Only a usable one has a local route.
  MessageBuffer buffer{};
  const nlmsghdr* const answer = query_route({.destination = address}, buffer);
  return answer == nullptr ||
         (answer->nlmsg_type == RTM_NEWROUTE &&
          static_cast<const rtmsg*>(mnl_nlmsg_get_payload(answer))->rtm_type == RTN_LOCAL);
}

bool has_route(const RouteQuery& query) {
  MessageBuffer buffer{};
  const nlmsghdr* const answer = query_route(query, buffer);
  // A query that fails, for example at the descriptor limit, must not disable a working path.
  if (answer == nullptr || answer->nlmsg_type != RTM_NEWROUTE) {
    return answer == nullptr;
  }
  // With a source address, an IPv6 query only prefers the interface, which a socket requires.
  const bool is_loose = query.source.family == AddressFamily::ipv6 && !is_wildcard(query.source) &&
                        query.interface_index != 0;
  const nlattr* const interface = find_attribute<rtmsg>(*answer, RTA_OIF);
  return !is_loose || interface == nullptr || mnl_attr_get_u32(interface) == query.interface_index;
}

bool is_on_link(const RouteQuery& query) {
  MessageBuffer buffer{};
  const nlmsghdr* const answer = query_route(query, buffer);
  return answer != nullptr && answer->nlmsg_type == RTM_NEWROUTE &&
         static_cast<const rtmsg*>(mnl_nlmsg_get_payload(answer))->rtm_type == RTN_UNICAST &&
         static_cast<const rtmsg*>(mnl_nlmsg_get_payload(answer))->rtm_dst_len != 0 &&
         std::ranges::none_of(std::array{RTA_GATEWAY, RTA_VIA, RTA_MULTIPATH}, [&](auto type) {
           return find_attribute<rtmsg>(*answer, type) != nullptr;
         });
}

std::optional<SocketAddress> find_preferred_source(const RouteQuery& query) {
  MessageBuffer buffer{};
  const nlmsghdr* const answer = query_route(query, buffer);
  const nlattr* const source = answer != nullptr && answer->nlmsg_type == RTM_NEWROUTE
                                   ? find_attribute<rtmsg>(*answer, RTA_PREFSRC)
                                   : nullptr;
  if (source == nullptr) {
    return std::nullopt;
  }
  return read_address(*source, query.destination.family);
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
