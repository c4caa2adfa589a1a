#pragma once

// The multipath part of a subflow's handshake (RFC 9897 section 3.3). A join is:
//
//     Request   features, MP_JOIN, Subflow Number
//     Response  Init Cookie, features, MP_JOIN, MP_HMAC
//     Ack       Init Cookie, features, MP_HMAC, Path Info
//     Ack
//
// All four packets are sealed with the subflow's own keys. A gateway accepts each subflow number
// once, so a replayed Request has no effect and no key is ever used for two subflows. The Init
// Cookie is a random token per route: its echo tells the gateway which route reaches the robot.

#include "core/connection/connection_state.h"
#include "core/connection/packet_options.h"

namespace mpdgram::connection {

/// Creates the first subflow, in PARTOPEN (robot) or RESPOND (gateway).
MultipathSubflow& adopt_first_subflow(TimePoint now, ConnectionState& state,
                                      const FirstSubflow& first);

/// Creates a robot's subflow in REQUEST, which sends a Request to each of `addresses` per
/// `request_interval`.
MultipathSubflow& start_join(TimePoint now, ConnectionState& state, std::uint64_t subflow_number,
                             PathId path_id, const std::vector<SocketAddress>& addresses,
                             Duration request_interval);

/// Handles a Request for a subflow that the gateway does not have. Changes no state unless the
/// packet is authentic and its subflow number is new.
[[nodiscard]] std::optional<DropReason> accept_join(TimePoint now, ConnectionState& state,
                                                    const ReceivedPacket& received,
                                                    const wire::PacketView& view);

/// Checks and applies the handshake options of an accepted packet. A fault resets the subflow.
void handle_handshake_options(ConnectionState& state, MultipathSubflow& path,
                              const wire::PacketView& view, const ControlOptions& options);

/// Writes the options of a Request, Response or Ack from the state machine of `path`.
void write_handshake_options(const ConnectionState& state, const MultipathSubflow& path,
                             wire::PacketType type, wire::ByteWriter& writer);

/// Answers a gateway's Sync to a join's unpadded Request: a padded one goes to `remote` at once.
void pad_join_requests(TimePoint now, MultipathSubflow& path, const SocketAddress& remote);

}  // namespace mpdgram::connection
