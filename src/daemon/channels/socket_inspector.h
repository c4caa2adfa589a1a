#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "mpdgram/address.h"
#include "mpdgram/clock.h"
#include "mpdgram/result.h"

namespace mpdgram::daemon {

inline constexpr Duration kMinSampleInterval = std::chrono::milliseconds{2};

/// The receive queue of a UDP socket. Sizes are bytes of kernel memory, not of payload.
struct SocketSample {
  std::uint64_t cookie = 0;  ///< Identifies the socket.
  std::size_t queue_size = 0;
  std::optional<std::size_t> max_queue_size;
  std::uint32_t drop_count = 0;
  std::uint32_t inode = 0;
};

/// Reads the state of other processes' UDP sockets, which needs no privilege.
class SocketInspector {
 public:
  virtual ~SocketInspector() = default;

  /// Returns the socket of this network namespace that would receive a datagram from `source` to
  /// the local address `destination`, if any. The result is at most `max_age` old.
  [[nodiscard]] virtual std::optional<SocketSample> find_socket(const SocketAddress& source,
                                                                const SocketAddress& destination,
                                                                Duration max_age) = 0;
  /// Returns the interval between fresh samples of one socket at which their cost stays small.
  [[nodiscard]] virtual Duration get_sample_interval() const = 0;
};

/// Uses sock_diag(7). Fails on a kernel without udp_diag, such as NVIDIA's.
[[nodiscard]] Result<std::unique_ptr<SocketInspector>> open_sock_diag_inspector();
/// Reads the table of sockets at `ipv4_path`, and that of IPv6, whose path also ends with "6".
[[nodiscard]] Result<std::unique_ptr<SocketInspector>> open_table_inspector(
    const std::string& ipv4_path);
/// Uses /proc/net/udp, which every kernel has. A sample lists all sockets, and takes 17 ms with the
/// 3,000 of a gateway. It lacks `max_queue_size`, and is that of the emptiest member of an
/// SO_REUSEPORT group, so that one hung member does not stop the others.
[[nodiscard]] inline Result<std::unique_ptr<SocketInspector>> open_procfs_inspector() {
  return open_table_inspector("/proc/thread-self/net/udp");
}

[[nodiscard]] inline Result<std::unique_ptr<SocketInspector>> open_socket_inspector() {
  return open_sock_diag_inspector().or_else([](const Error&) { return open_procfs_inspector(); });
}

}  // namespace mpdgram::daemon
