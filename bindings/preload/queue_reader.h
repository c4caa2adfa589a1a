#pragma once

#include <sys/socket.h>

#include <optional>

#include "bindings/preload/udp_socket.h"
#include "mpdgram/clock.h"

namespace mpdgram::preload {

struct Workspace;

/// Reads the datagrams that are queued at a socket, discards the expired ones, and sends the
/// receipts when it is destroyed. It never blocks: a blocked call may be cancelled or left by
/// longjmp, and then runs no destructor.
class QueueReader {
 public:
  explicit QueueReader(const UdpSocket& socket);
  QueueReader(const QueueReader&) = delete;
  QueueReader& operator=(const QueueReader&) = delete;
  ~QueueReader();

  /// Like recvmsg with MSG_DONTWAIT.
  [[nodiscard]] ssize_t read_datagram(msghdr& message, int flags);
  /// Returns the size of the datagram that read_datagram will return if it is called soon, or -1
  /// with errno. Like any receive call, it consumes a pending error of the socket.
  [[nodiscard]] ssize_t peek_size();

  [[nodiscard]] bool has_discarded() const { return has_discarded_; }
  /// Returns true if read_datagram has returned a datagram of a channel.
  [[nodiscard]] bool has_read_channel() const { return has_read_channel_; }

 private:
  /// Receives into the workspace the first datagram that has more than `margin` left.
  [[nodiscard]] bool find_live_datagram(int flags, Duration margin);
  void report_segments(std::size_t copied_size);

  UdpSocket socket_;
  Workspace* workspace_;  ///< Null if memory is exhausted.
  bool has_discarded_ = false;
  bool has_read_channel_ = false;
};

/// With SO_PEEK_OFF, a peek neither starts at a header nor is repeatable, so the library makes
/// none.
[[nodiscard]] bool has_peek_offset(const UdpSocket& socket);

}  // namespace mpdgram::preload
