#include "lab/emulator/relay_layout.h"

#include <fmt/ranges.h>

#include "core/wire/byte_io.h"
#include "runtime/io/native_address.h"

namespace mpdgram::emulator {
namespace {

/// Robot 0 binds 127.64.0.1, and the other robots the following addresses.
constexpr std::uint32_t kFirstRobotIp = 0x7F400001;

std::string get_bind_address(const RelayLayout& layout, std::size_t path_count, std::uint32_t robot,
                             std::size_t path) {
  if (layout.first_robot_port == 0) {
    const SocketAddress address = get_loopback_address(robot);
    return fmt::format("{}", fmt::join(std::span{address.ip}.first(4), "."));
  }
  SocketAddress address = get_source_address(layout.listen);
  address.port = layout.first_robot_port + robot * path_count + path;
  return to_string(address);
}

}  // namespace

SocketAddress get_loopback_address(std::uint32_t robot) {
  SocketAddress address{.family = AddressFamily::ipv4};
  wire::ByteWriter{std::as_writable_bytes(std::span{address.ip})}.write_integer<4>(kFirstRobotIp +
                                                                                   robot);
  return address;
}

RelayedPath get_relayed_path(const RelayLayout& layout, std::size_t path_count,
                             std::size_t gateway_count, std::uint32_t robot, std::size_t path) {
  RelayedPath result{.bind = get_bind_address(layout, path_count, robot, path)};
  for (std::size_t gateway = 0; gateway < gateway_count; ++gateway) {
    result.via.push_back(to_string(get_relay_address(layout, path_count, gateway_count,
                                                     robot % layout.worker_count, path, gateway)));
  }
  return result;
}

SocketAddress get_relay_address(const RelayLayout& layout, std::size_t path_count,
                                std::size_t gateway_count, std::size_t worker, std::size_t path,
                                std::size_t gateway) {
  SocketAddress address = layout.listen;
  if (address.port != 0) {
    address.port += (worker * path_count + path) * gateway_count + gateway;
  }
  return address;
}

SocketAddress get_source_address(const SocketAddress& destination) {
  SocketAddress source{.family = destination.family};
  if (io::is_loopback(destination)) {
    source.ip = destination.ip;
  }
  return source;
}

std::optional<std::uint32_t> find_robot(const RelayLayout& layout, std::size_t path_count,
                                        const SocketAddress& source) {
  if (layout.first_robot_port != 0) {
    if (source.port < layout.first_robot_port) {
      return std::nullopt;
    }
    return (source.port - layout.first_robot_port) / path_count;
  }
  const auto ip =
      wire::ByteReader{std::as_bytes(std::span{source.ip})}.read_integer<std::uint32_t>();
  if (source.family != AddressFamily::ipv4 || ip < kFirstRobotIp) {
    return std::nullopt;
  }
  return ip - kFirstRobotIp;
}

}  // namespace mpdgram::emulator
