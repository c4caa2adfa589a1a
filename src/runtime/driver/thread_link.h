#pragma once

#include <cstddef>

#include "core/endpoint/tick_policy.h"
#include "runtime/io/clock.h"
#include "runtime/io/packet_batch.h"

namespace mpdgram::driver {

/// What a SocketDriver exchanges with a thread that may run other endpoints too. That thread, and
/// not the driver, then decides on the ticks. Only the endpoint's current thread may access it.
struct ThreadLink {
  // Set by the thread.
  /// Unless this is `none`, neither packets nor timeouts make the endpoint's descriptor readable,
  /// and the thread calls process at each tick that has either. It also calls process after each
  /// change of this value.
  endpoint::TickMode tick_mode = endpoint::TickMode::none;
  /// The endpoint's CPU time less that of the thread, while the endpoint runs.
  Duration cpu_time_offset{};
  /// If set, replaces the driver's own, so that all endpoints read into memory that is in the
  /// cache.
  io::ReceiveBatch* receive_batch = nullptr;

  // Set by the driver. The thread resets the first three.
  std::size_t packet_count = 0;
  bool has_urgent_traffic = false;
  bool has_handshake_burst = false;
  bool has_work = false;  ///< Whether process is due before the next tick.
  /// While the thread ticks: when process is due even if `socket_descriptor` is not readable.
  TimePoint next_timeout = TimePoint::min();
  int socket_descriptor = -1;  ///< Of the only socket on which the endpoint receives.

  /// Returns the CPU time that the endpoint and its application have used, on all threads.
  [[nodiscard]] Duration read_cpu_time() const {
    return io::read_system_clock(CLOCK_THREAD_CPUTIME_ID) + cpu_time_offset;
  }
};

}  // namespace mpdgram::driver
