#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "mpdgram/address.h"

namespace mpdgram::io {

/// A socket address in the form of the socket API.
union NativeAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  [[nodiscard]] socklen_t get_size() const {
    return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6);
  }
};

[[nodiscard]] constexpr int to_native_family(AddressFamily family) {
  return family == AddressFamily::ipv6 ? AF_INET6 : AF_INET;
}

[[nodiscard]] NativeAddress to_native_address(const SocketAddress& address);
/// Converts an IPv4-mapped IPv6 address to IPv4.
[[nodiscard]] SocketAddress from_native_address(const NativeAddress& native);
/// `address` is the start of a sockaddr_in or a sockaddr_in6.
[[nodiscard]] SocketAddress read_socket_address(const sockaddr& address);

[[nodiscard]] bool is_loopback(const SocketAddress& address);

}  // namespace mpdgram::io
