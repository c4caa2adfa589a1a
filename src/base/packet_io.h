#pragma once

// The values that cross the boundary between the sans-I/O core and a socket runtime or simulator.

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "mpdgram/address.h"
#include "mpdgram/clock.h"

namespace mpdgram {

/// About 80 full-size packets, which bounds what a stalled modem holds.
inline constexpr int kRobotSendBufferSize = 96 << 10;

/// A larger MTU is not used.
inline constexpr std::size_t kMaxMtu = 1500;
/// The largest UDP payload that the core sends or accepts: kMaxMtu over IPv4.
inline constexpr std::size_t kMaxPacketSize = 1472;

/// Returns the size of the IP and UDP headers of a packet to `address`.
[[nodiscard]] constexpr std::size_t get_ip_udp_header_size(const SocketAddress& address) {
  return address.family == AddressFamily::ipv6 ? 48 : 28;
}

/// A robot's path, and thereby its socket. The runtime chooses the values. Always 0 on a gateway.
enum class PathId : std::uint32_t {};

/// Where a packet came from or goes to.
struct Route {
  PathId path{};
  /// On a gateway, the address that the robot sends to. Unspecified: the socket's own address.
  SocketAddress local;
  SocketAddress remote;

  /// The default would call memcmp twice for each packet.
  friend bool operator==(const Route& left, const Route& right) {
    const auto is_different = [](const SocketAddress& first, const SocketAddress& second) {
      using Words = std::array<std::uint64_t, 2>;
      const auto [first_high, first_low] = std::bit_cast<Words>(first.ip);
      const auto [second_high, second_low] = std::bit_cast<Words>(second.ip);
      return first_high != second_high || first_low != second_low || first.port != second.port ||
             first.family != second.family;
    };
    return left.path == right.path && !is_different(left.local, right.local) &&
           !is_different(left.remote, right.remote);
  }
};

struct ReceivedPacket {
  Route route;
  /// When the packet reached the socket, which is at most the current time. It may be inexact after
  /// a step of the wall clock, so it feeds delay estimates and never the age bound.
  TimePoint arrival_time;
  /// The UDP payload. The core may overwrite it.
  std::span<std::byte> bytes;
};

/// A UDP payload that the core has written to the start of the caller's buffer.
struct Transmit {
  Route route;
  std::size_t size = 0;
  /// The packet may pass through the kernel as one unit with its neighbors (UDP_SEGMENT).
  bool may_coalesce = false;
  /// The packet has a datagram or a fragment of one, and so must be sent only once.
  bool has_datagram = false;
};

/// A report that a packet from poll_transmit exceeded an MTU.
struct PacketTooBig {
  /// The start of the UDP payload.
  std::span<const std::byte> bytes;
  std::size_t mtu = 0;
  /// True if this host refused the packet (EMSGSIZE). False for ICMP, which is unauthenticated.
  bool is_local = false;
};

}  // namespace mpdgram
