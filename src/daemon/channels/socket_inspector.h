#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/address_checks.h"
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
  bool may_have_received = true;  ///< False if no datagram has ever entered the queue.
  friend bool operator==(const SocketSample&, const SocketSample&) = default;
};

struct ListedSocket {
  SocketAddress local;
  SocketAddress remote;  ///< With port 0 unless the socket is connected.
  SocketSample sample;

  /// Considers neither IPV6_V6ONLY, nor the bound device, nor the choice of SO_REUSEPORT.
  [[nodiscard]] bool accepts_destination(const SocketAddress& destination) const {
    const bool has_family =
        local.family == destination.family || local.family == AddressFamily::ipv6;
    return local == destination ||
           (is_wildcard(local) && has_family && local.port == destination.port);
  }
  [[nodiscard]] bool accepts_source(const SocketAddress& source) const {
    return remote.port == 0 || remote == source;
  }
};

/// Includes both bounds.
struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
  friend bool operator==(const PortRange&, const PortRange&) = default;
};

[[nodiscard]] constexpr PortRange merge_port_ranges(PortRange left, PortRange right) {
  return {std::min(left.first, right.first), std::max(left.last, right.last)};
}

/// Reads the state of other processes' UDP sockets, which needs no privilege.
class SocketInspector {
 public:
  virtual ~SocketInspector() = default;

  /// Returns the socket of this network namespace that would receive a datagram from `source` to
  /// the local address `destination`, if any, or the sum over the candidates if that is not known.
  /// The result is at most `max_age` old.
  [[nodiscard]] virtual std::optional<SocketSample> find_socket(const SocketAddress& source,
                                                                const SocketAddress& destination,
                                                                Duration max_age) = 0;
  /// Returns all sockets that are bound to one of `ports`, or nothing after an error. The result is
  /// no older than that of the latest find_socket.
  [[nodiscard]] virtual std::optional<std::vector<ListedSocket>> list_sockets(PortRange ports) = 0;
  /// Returns the interval between fresh samples at which their cost stays small.
  [[nodiscard]] virtual Duration get_sample_interval() const = 0;
  /// Returns a time before which a result of find_socket may name the wrong socket, because sockets
  /// have opened or closed. The next find_socket includes that change. It is cheap enough to
  /// precede each send.
  [[nodiscard]] virtual TimePoint poll_change_time(TimePoint /*now*/) { return kNever; }
  /// Returns at least the sockets of the previous call's `ports` that have closed since that call,
  /// or nothing if some may be missing. Of each sample, only the cookie is valid.
  [[nodiscard]] virtual std::optional<std::vector<ListedSocket>> poll_closed_sockets(
      PortRange /*ports*/) {
    return std::nullopt;
  }
  /// Returns an inspector with which another thread can call list_sockets, or null.
  [[nodiscard]] virtual std::unique_ptr<SocketInspector> open_copy() const { return nullptr; }
};

/// Uses sock_diag(7). Fails on a kernel without udp_diag, such as NVIDIA's.
[[nodiscard]] Result<std::unique_ptr<SocketInspector>> open_sock_diag_inspector();
/// Uses /proc/net/udp, which every kernel has. A sample lists all sockets, and takes 17 ms with the
/// 3,000 of a gateway (journal/egress-confirmation.md).
[[nodiscard]] Result<std::unique_ptr<SocketInspector>> open_procfs_inspector();

[[nodiscard]] inline Result<std::unique_ptr<SocketInspector>> open_socket_inspector() {
  return open_sock_diag_inspector().or_else([](const Error&) { return open_procfs_inspector(); });
}

}  // namespace mpdgram::daemon
