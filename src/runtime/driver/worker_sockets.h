#pragma once

#include <span>
#include <vector>

#include "runtime/io/udp_socket.h"

namespace mpdgram::driver {

/// Holds over 100 ms of the packets of a fully loaded worker, so that LoadMonitor discards by
/// priority before the kernel drops packets of every priority.
inline constexpr int kWorkerReceiveBufferSize = 32 << 20;

/// Returns the steering byte of `packet` modulo `worker_count`, or 0 if it is too short for one.
[[nodiscard]] std::size_t select_worker(std::span<const std::byte> packet,
                                        std::size_t worker_count);

/// Opens `worker_count` sockets on `address`. The kernel queues each packet on the socket with the
/// index from select_worker, for as long as all of them are open.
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
