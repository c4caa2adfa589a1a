#pragma once

#include <optional>

#include "base/duration_math.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

/// Finds out whether the loopback device delivers a packet within its send call. With RPS it does
/// not: the packet waits for another core, and is in no counter and no queue meanwhile. The setting
/// itself is only in a sysfs that was mounted in this network namespace.
class LoopbackProbe {
 public:
  /// Returns how long after its send call a packet may arrive. Sends probes if they are due, which
  /// they are sooner if a late arrival `is_suspected`.
  [[nodiscard]] Duration measure_delay(TimePoint now, bool is_suspected = false);

 private:
  void send_probes(TimePoint now);

  std::optional<io::UdpSocket> waiting_socket_;  ///< Its probe has not arrived.
  TimePoint probe_time_ = kDistantPast;
  TimePoint late_arrival_time_ = kDistantPast;
};

/// Returns the index of the interface on which this host's own packets to the local `address`
/// arrive, which is the one that has the address. Unlike io::list_interfaces, it takes no lock.
[[nodiscard]] std::optional<std::uint32_t> find_arrival_interface(SocketAddress address);

}  // namespace mpdgram::daemon
