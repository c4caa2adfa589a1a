#pragma once

#include <cstdint>
#include <optional>

#include "runtime/io/network_state.h"

namespace mpdgram::daemon {

/// The receive queue of a UDP socket. Sizes are bytes of kernel memory, not of payload.
struct SocketSample {
  std::uint64_t cookie = 0;  ///< Identifies the socket. Never reused.
  std::size_t queue_size = 0;
  std::size_t max_queue_size = 0;
  std::uint32_t drop_count = 0;
};

/// Reads the state of other processes' UDP sockets with sock_diag(7), which needs no privilege.
class SocketInspector {
 public:
  [[nodiscard]] static Result<SocketInspector> open();

  /// Returns the socket of this network namespace that would receive a datagram from `source` to
  /// the local address `destination`, if any.
  [[nodiscard]] std::optional<SocketSample> find_socket(const SocketAddress& source,
                                                        const SocketAddress& destination);

 private:
  explicit SocketInspector(io::NetlinkSocket socket) : socket_(std::move(socket)) {}

  io::NetlinkSocket socket_;
};

}  // namespace mpdgram::daemon
