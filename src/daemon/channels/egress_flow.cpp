#include "daemon/channels/egress_flow.h"

#include "base/address_checks.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

bool is_on_this_host(const SocketAddress& address) {
  // With net.ipv4.ip_nonlocal_bind, only connect fails for another host's address.
  return io::is_loopback(address) ||
         io::UdpSocket::open({.local_address = {address.ip, 0, address.family}})
             .and_then([&](io::UdpSocket socket) { return socket.connect(address); })
             .has_value();
}

std::optional<SocketAddress> find_route_source(const SocketAddress& destination) {
  if (io::is_loopback(destination)) {
    return SocketAddress{destination.ip, 0, destination.family};
  }
  auto probe = io::UdpSocket::open({.local_address = {.family = destination.family}});
  io::NativeAddress source{};
  socklen_t size = sizeof(source);
  if (!probe || !probe->connect(destination) ||
      getsockname(probe->get_descriptor(), &source.generic, &size) != 0) {
    return std::nullopt;
  }
  return SocketAddress{io::from_native_address(source).ip, 0, destination.family};
}

EgressFlow make_egress_flow(SocketAddress source, const SocketAddress& destination,
                            ChannelCounters& counters) {
  if (is_wildcard(source)) {
    const bool is_ipv4_loopback =
        destination.family == AddressFamily::ipv4 && io::is_loopback(destination);
    source.ip = is_ipv4_loopback ? decltype(source.ip){127, 0, 0, 1} : destination.ip;
    source.family = destination.family;
  }
  return {source, destination, is_on_this_host(destination), &counters};
}

void SentDatagram::confirm_delivery() const {
  receipt.confirm();
  if (flow != nullptr) {
    ++flow->counters->forwarded;
  }
}

void SentDatagram::count_unobserved() const {
  receipt.mark_forwarded();
  if (flow != nullptr) {
    ++flow->counters->forwarded;
  }
}

void SentDatagram::count_drop(ChannelDropReason reason) const {
  if (flow != nullptr) {
    flow->counters->count_drops(reason);
  }
}

}  // namespace mpdgram::daemon
