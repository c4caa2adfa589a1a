#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "mpdgram/result.h"

namespace mpdgram {

enum class AddressFamily : std::uint8_t { unspecified, ipv4, ipv6 };

/// An IP address and a UDP port.
struct SocketAddress {
  std::array<std::uint8_t, 16> ip{};  ///< Network byte order. IPv4 uses the first 4 bytes.
  std::uint16_t port = 0;
  AddressFamily family = AddressFamily::unspecified;
  friend auto operator<=>(const SocketAddress&, const SocketAddress&) = default;
};

struct HostPort {
  std::string host;  ///< A host name or an IP address.
  std::uint16_t port = 0;
};

/// Splits "HOST:PORT" or "[IPV6_ADDRESS]:PORT".
[[nodiscard]] Result<HostPort> split_host_port(std::string_view text);
/// Parses "192.0.2.1:7000" or "[2001:db8::1]:7000". Does not resolve host names.
[[nodiscard]] Result<SocketAddress> parse_socket_address(std::string_view text);
/// Parses "192.0.2.1" or "2001:db8::1". The port of the result is 0.
[[nodiscard]] Result<SocketAddress> parse_ip_address(std::string_view text);
[[nodiscard]] std::string to_string(const SocketAddress& address);

}  // namespace mpdgram
