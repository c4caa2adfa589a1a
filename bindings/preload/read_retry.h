#pragma once

// CPython implements a socket's timeout by a poll of that socket before each receive call, and
// repeats both after EAGAIN. The program would not learn that a described datagram is gone, and
// would take the next one for it. So the repeated poll times out. See journal/exec-reports.md.
// The state belongs to the calling thread.

#include <poll.h>

#include <span>

#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {

/// Returns true if this call of poll repeats one whose read has failed for a described datagram.
[[nodiscard]] bool take_poll_timeout(std::span<const pollfd> requests, int timeout_ms);
/// Must follow a call of poll that has reported an event.
void record_poll(std::span<const pollfd> requests, int timeout_ms);
/// Must follow a receive call. `is_revoked` is true if it has failed for a described datagram.
void record_receive_call(const UdpSocket& socket, bool is_revoked);

}  // namespace mpdgram::preload
