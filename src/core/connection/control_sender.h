#pragma once

// The slow send path: every packet that does not come from the Transfer.

#include "core/connection/connection_state.h"

namespace mpdgram::connection {

/// Writes the next control packet that is due at `now` to `buffer`.
[[nodiscard]] std::optional<Transmit> poll_control_packet(TimePoint now, ConnectionState& state,
                                                          std::span<std::byte> buffer);

/// Returns when the next control packet is due, given that poll_control_packet has none at `now`.
/// Packets that wait for a subflow to open or to become responsive are not considered.
[[nodiscard]] TimePoint get_control_packet_timeout(TimePoint now, const ConnectionState& state);

}  // namespace mpdgram::connection
