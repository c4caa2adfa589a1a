#include "lab/emulation/virtual_address.h"

#include <limits>

namespace mpdgram::emulation {
namespace {

/// The first byte of an address. The other three hold an index.
enum class Prefix : std::uint8_t { gateway = 10, link = 100, replay = 203 };

constexpr std::uint16_t kGatewayUdpPort = 7000;

SocketAddress make_address(Prefix prefix, std::uint32_t index, std::uint16_t port) {
  return {.ip = {static_cast<std::uint8_t>(prefix), static_cast<std::uint8_t>(index >> 16U),
                 static_cast<std::uint8_t>(index >> 8U), static_cast<std::uint8_t>(index)},
          .port = port,
          .family = AddressFamily::ipv4};
}

std::optional<std::uint32_t> find_index(Prefix prefix, const SocketAddress& address) {
  if (address.family != AddressFamily::ipv4 || address.ip[0] != static_cast<std::uint8_t>(prefix)) {
    return std::nullopt;
  }
  return address.ip[1] << 16U | address.ip[2] << 8U | address.ip[3];
}

}  // namespace

SocketAddress get_gateway_address(std::uint16_t gateway) {
  return make_address(Prefix::gateway, gateway, kGatewayUdpPort);
}

std::optional<Flow> find_uplink_flow(std::uint32_t robot, const Route& route) {
  const auto gateway = find_index(Prefix::gateway, route.remote);
  if (!gateway || *gateway > std::numeric_limits<std::uint16_t>::max()) {
    return std::nullopt;
  }
  return Flow{.robot = robot,
              .gateway = static_cast<std::uint16_t>(*gateway),
              .path = static_cast<std::uint8_t>(route.path)};
}

std::optional<Flow> find_downlink_flow(std::uint16_t gateway, const Route& route) {
  const auto link = find_index(Prefix::link, route.remote);
  if (!link) {
    return std::nullopt;
  }
  return Flow{.robot = static_cast<std::uint32_t>(*link / kMaxPathCount),
              .gateway = gateway,
              .mapping = route.remote.port,
              .path = static_cast<std::uint8_t>(*link % kMaxPathCount),
              .direction = Direction::down};
}

Route get_arrival_route(const Packet& packet) {
  const Flow& flow = packet.flow;
  const std::uint32_t link = flow.robot * kMaxPathCount + flow.path;
  Route route{.remote = make_address(Prefix::link, link, flow.mapping)};
  if (flow.direction == Direction::down) {
    route = {.path = PathId{flow.path}, .remote = get_gateway_address(flow.gateway)};
  }
  if (packet.origin == PacketOrigin::replayed) {
    route.remote = make_address(Prefix::replay, link, flow.mapping);
  }
  return route;
}

}  // namespace mpdgram::emulation
