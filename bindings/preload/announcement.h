#pragma once

#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {

/// Tells the daemons that the library wraps `socket`, unless it has already. Each announcement
/// takes a descriptor, so their number is limited, and half are reserved for `has_fixed_port`.
void announce_socket(const UdpSocket& socket, bool has_fixed_port);
/// Ends the announcements of closed sockets, and renews those whose descriptor has been replaced.
void refresh_announcements();

/// Keeps errno, and changes no state, so that it is safe between vfork and exec.
[[nodiscard]] bool is_announcement_descriptor(long descriptor);
/// Exceeds every descriptor of an announcement.
[[nodiscard]] unsigned get_announcement_descriptor_end();

}  // namespace mpdgram::preload
