#pragma once

// The slow receive path: packets that concern path management.

#include "core/connection/connection_state.h"
#include "core/connection/packet_options.h"

namespace mpdgram::connection {

/// An authentic packet.
struct InboundPacket {
  const Route& route;
  const wire::PacketView& view;
  subflow::NumberedPacket numbers;
};

/// At the gateway, handles the arrival of `packet` from another route than that of `path`.
void handle_route_change(TimePoint now, ConnectionState& state, MultipathSubflow& path,
                         const InboundPacket& packet);

/// Processes the control options and the state transition of `packet`, which the state machine of
/// `path` has accepted. `multipath_sequence` is its MP_SEQ. Returns false if its options are
/// faulty.
[[nodiscard]] bool handle_control_packet(TimePoint now, ConnectionState& state,
                                         MultipathSubflow& path, const InboundPacket& packet,
                                         std::optional<std::uint64_t> multipath_sequence);

}  // namespace mpdgram::connection
