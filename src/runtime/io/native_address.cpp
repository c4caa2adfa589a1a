#include "runtime/io/native_address.h"

#include <cstring>

namespace mpdgram::io {

NativeAddress to_native_address(const SocketAddress& address) {
  NativeAddress native{};
  if (address.family == AddressFamily::ipv6) {
    native.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&native.ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  } else {
    native.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&native.ipv4.sin_addr, address.ip.data(), sizeof(in_addr));
  }
  return native;
}

SocketAddress from_native_address(const NativeAddress& native) {
  SocketAddress address{.port = ntohs(native.ipv4.sin_port), .family = AddressFamily::ipv4};
  if (native.generic.sa_family == AF_INET) {
    std::memcpy(address.ip.data(), &native.ipv4.sin_addr, sizeof(in_addr));
  } else if (IN6_IS_ADDR_V4MAPPED(&native.ipv6.sin6_addr)) {
    std::memcpy(address.ip.data(), &native.ipv6.sin6_addr.s6_addr32[3], sizeof(in_addr));
  } else {
    address.family = AddressFamily::ipv6;
    std::memcpy(address.ip.data(), &native.ipv6.sin6_addr, sizeof(in6_addr));
  }
  return address;
}

SocketAddress read_socket_address(const sockaddr& address) {
  NativeAddress native{.generic = address};
  std::memcpy(&native, &address, native.get_size());
  return from_native_address(native);
}

bool is_loopback(const SocketAddress& address) {
  const NativeAddress native = to_native_address(address);
  return address.family == AddressFamily::ipv6 ? IN6_IS_ADDR_LOOPBACK(&native.ipv6.sin6_addr)
                                               : address.ip[0] == IN_LOOPBACKNET;
}

}  // namespace mpdgram::io
