#pragma once

#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {

/// Tells the daemons that the library wraps `socket`, unless it has already, and ends the
/// announcements of closed sockets. Each takes a descriptor, so their number is limited, and most
/// are reserved for sockets with `has_fixed_port`.
void announce_socket(const UdpSocket& socket, bool has_fixed_port);

}  // namespace mpdgram::preload
