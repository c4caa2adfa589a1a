#include "daemon/channels/loopback_frame.h"

#include <linux/if_ether.h>
#include <netinet/in.h>

#include <algorithm>

#include "core/wire/byte_io.h"

namespace mpdgram::daemon {

std::optional<SocketAddress> find_loopback_source(std::span<const std::byte> frame,
                                                  const SocketAddress& destination) {
  const bool is_ipv6 = destination.family == AddressFamily::ipv6;
  wire::ByteReader reader{frame};
  // Only the loopback device addresses its frames to itself.
  const auto hardware_address = reader.read_bytes(ETH_ALEN);
  if (!std::ranges::equal(hardware_address, reader.read_bytes(ETH_ALEN)) ||
      reader.read_integer<std::uint16_t>() != (is_ipv6 ? ETH_P_IPV6 : ETH_P_IP)) {
    return std::nullopt;
  }
  reader.read_bytes(is_ipv6 ? 6 : 9);
  const auto protocol = reader.read_integer<std::uint8_t>();
  reader.read_bytes(is_ipv6 ? 1 : 2);  // The hop limit, or the header checksum.
  std::array<SocketAddress, 2> addresses;
  for (SocketAddress& address : addresses) {
    address.family = destination.family;
    std::ranges::copy(reader.read_bytes(is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr)),
                      std::as_writable_bytes(std::span{address.ip}).begin());
  }
  reader.read_bytes(protocol == IPPROTO_FRAGMENT ? 8 : 0);
  for (SocketAddress& address : addresses) {
    address.port = reader.read_integer<std::uint16_t>();
  }
  return addresses[1] == destination ? std::optional{addresses[0]} : std::nullopt;
}

}  // namespace mpdgram::daemon
