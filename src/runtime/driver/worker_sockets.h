#pragma once

#include <vector>

#include "runtime/io/udp_socket.h"

namespace mpdgram::driver {

/// Opens `worker_count` sockets on `address`. The kernel queues each packet on the socket whose
/// index is the packet's steering byte modulo `worker_count`, for as long as all of them are open.
/// Fails if the address is in use, also by another group of workers.
[[nodiscard]] Result<std::vector<io::UdpSocket>> open_worker_sockets(const SocketAddress& address,
                                                                     std::size_t worker_count,
                                                                     std::uint8_t dscp = 0);

/// Adds a socket to the group of `member`. No packet is steered to the sockets after the first
/// `worker_count`, so those can be closed at any time.
[[nodiscard]] Result<io::UdpSocket> open_group_socket(const io::UdpSocket& member,
                                                      std::size_t worker_count,
                                                      std::uint8_t dscp = 0);

}  // namespace mpdgram::driver
