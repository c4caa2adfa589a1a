#pragma once

// Close and fast close of a whole connection (RFC 9897 sections 3.2.3, 3.2.11 and 3.5).

#include "core/connection/connection_state.h"
#include "core/connection/packet_options.h"

namespace mpdgram::connection {

/// The longest time that the close handshake may take.
inline constexpr Duration kCloseTimeout = std::chrono::seconds{1};

/// Starts the close handshake, with MP_CLOSE, on every subflow.
void close_connection(TimePoint now, ConnectionState& state, ResetReason reason);
/// Queues a Reset with MP_FAST_CLOSE on every subflow.
void abort_connection(TimePoint now, ConnectionState& state, ResetReason reason);

/// Ends the connection if the accepted packet with `header` and `options` closes it.
void handle_termination_options(TimePoint now, ConnectionState& state,
                                const wire::PacketHeader& header, const ControlOptions& options);

/// Writes the options of `packet`, which is a CloseReq, Close or Reset.
void write_termination_options(const ConnectionState& state, const subflow::ControlPacket& packet,
                               wire::ByteWriter& writer);

}  // namespace mpdgram::connection
