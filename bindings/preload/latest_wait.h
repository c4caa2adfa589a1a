#pragma once

#include <poll.h>

#include <array>
#include <span>

#include "base/duration_math.h"
#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {

/// A call of poll, select or epoll that has reported a UDP socket. If the datagram expires, a
/// blocking read resumes that wait, so that it stops neither the program's timers nor its other
/// descriptors.
class Wait {
 public:
  explicit constexpr Wait(TimePoint end_time) : end_time_(end_time) {}

  /// Beyond the capacity, the wait counts as ended.
  void add_request(int descriptor, short events);
  /// Makes this the calling thread's latest wait.
  void record_as_latest() const;

  /// Waits for `socket`, whose Report is revoked, until `max_end_time` at most. Returns false with
  /// errno unless it has become readable.
  [[nodiscard]] static bool resume_latest(const UdpSocket& socket, TimePoint max_end_time);

 private:
  TimePoint end_time_;
  std::size_t request_count_ = 1;  ///< The first request is for the socket of the read.
  std::array<pollfd, 16> requests_{};
};

/// Returns false with errno unless the first of `requests` has an event by `end_time`, and before
/// any other. It ignores closed descriptors.
[[nodiscard]] bool wait_for_first_request(std::span<pollfd> requests, TimePoint end_time);

/// Calls libc's ppoll, which is a cancellation point.
int call_original_ppoll(pollfd* requests, nfds_t count, const timespec* timeout);

}  // namespace mpdgram::preload
