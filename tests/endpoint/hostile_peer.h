#pragma once

// What a peer that has a connection's keys can do to the other end.

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {

struct PlainPacket {
  SocketAddress source;
  SocketAddress destination;
  wire::PacketHeader header;
  std::vector<std::byte> options;
  std::vector<std::byte> payload;
};

/// Starts gateway 0 and robot 0, and returns the secret of their connection.
[[nodiscard]] crypto::ConnectionSecret start_compromised_connection(TestFleet& fleet);

/// Returns nothing if `packet` belongs to another connection.
[[nodiscard]] std::optional<PlainPacket> open_packet(const crypto::ConnectionSecret& secret,
                                                     TestPacket packet);
/// Truncates the options and the payload of `packet` if they do not fit.
[[nodiscard]] TestPacket seal_packet(const crypto::ConnectionSecret& secret,
                                     const PlainPacket& packet);

/// Runs two robots and a gateway, and rewrites the packets of the first robot's connection, in both
/// directions, as `script` says. Any bytes are a valid script. Throws std::logic_error if the
/// second robot is harmed, an endpoint cannot close, or TestFleet detects a fault.
void run_hostile_peer_script(std::span<const std::byte> script);

}  // namespace mpdgram::endpoint
