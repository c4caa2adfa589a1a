#pragma once

// The IPv4 addresses of a VirtualNetwork: conversions between a Flow and the Route of a core.
// A robot's PathId is the index of the path.

#include <cstdint>
#include <optional>

#include "base/packet_io.h"
#include "lab/emulation/packet.h"

namespace mpdgram::emulation {

[[nodiscard]] SocketAddress get_gateway_address(std::uint16_t gateway);

/// Each returns the flow of a packet sent on `route`, or nothing if no endpoint has that address.
[[nodiscard]] std::optional<Flow> find_uplink_flow(std::uint32_t robot, const Route& route);
[[nodiscard]] std::optional<Flow> find_downlink_flow(std::uint16_t gateway, const Route& route);

/// Returns the route on which the destination of `packet` receives it.
[[nodiscard]] Route get_arrival_route(const Packet& packet);

}  // namespace mpdgram::emulation
