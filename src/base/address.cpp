#include "mpdgram/address.h"

#include <arpa/inet.h>

#include <charconv>

#include "base/error.h"
#include "base/quote.h"

namespace mpdgram {

Result<SocketAddress> parse_ip_address(std::string_view text) {
  const bool is_ipv6 = text.find(':') != std::string_view::npos;
  SocketAddress address{.family = is_ipv6 ? AddressFamily::ipv6 : AddressFamily::ipv4};
  if (inet_pton(is_ipv6 ? AF_INET6 : AF_INET, std::string{text}.c_str(), address.ip.data()) != 1) {
    return make_error("{} is not an IP address", quote_text(text));
  }
  return address;
}

Result<SocketAddress> parse_socket_address(std::string_view text) {
  const auto host_port = split_host_port(text);
  if (!host_port) {
    return tl::unexpected{host_port.error()};
  }
  auto address = parse_ip_address(host_port->host);
  if (address) {
    address->port = host_port->port;
  }
  return address;
}

Result<HostPort> split_host_port(std::string_view text) {
  const auto separator = text.rfind(':');
  if (separator == std::string_view::npos || separator == 0 || text.ends_with(']')) {
    return make_error("{} is not of the form HOST:PORT", quote_text(text));
  }
  std::string_view host = text.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return make_error("{}: write an IPv6 address and port as [ADDRESS]:PORT", quote_text(text));
  }
  std::uint16_t port = 0;
  const char* const end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + separator + 1, end, port);
  if (parsed.ec != std::errc{} || parsed.ptr != end) {
    return make_error("{}: the port must be an integer from 0 to 65535", quote_text(text));
  }
  return HostPort{std::string{host}, port};
}

std::string to_string(const SocketAddress& address) {
  if (address.family == AddressFamily::unspecified) {
    return "unspecified";
  }
  const bool is_ipv6 = address.family == AddressFamily::ipv6;
  std::array<char, INET6_ADDRSTRLEN> host{};
  inet_ntop(is_ipv6 ? AF_INET6 : AF_INET, address.ip.data(), host.data(), host.size());
  return is_ipv6 ? fmt::format("[{}]:{}", host.data(), address.port)
                 : fmt::format("{}:{}", host.data(), address.port);
}

}  // namespace mpdgram
