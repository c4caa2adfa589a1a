#pragma once

#include <sys/socket.h>

#include <optional>

#include "bindings/preload/udp_socket.h"
#include "mpdgram/clock.h"

namespace mpdgram::preload {

struct Workspace;

/// Reads the datagrams that are queued at a socket, discards the expired ones, maintains the
/// socket's Report, and sends the receipts when it is destroyed. It never blocks: a blocked call
/// may be cancelled or left by longjmp, and then runs no destructor.
///
/// Like any receive call, each function consumes a pending error of the socket.
class QueueReader {
 public:
  explicit QueueReader(const UdpSocket& socket);
  QueueReader(const QueueReader&) = delete;
  QueueReader& operator=(const QueueReader&) = delete;
  ~QueueReader();

  /// Like recvmsg with MSG_DONTWAIT. Returns false with errno if it has not filled `message`.
  /// The call may go on to fill `remaining_count` further messages, which follow in the same array.
  [[nodiscard]] bool read_datagram(mmsghdr& message, int flags, std::size_t remaining_count);
  /// Returns true if the call must fill no further message.
  [[nodiscard]] bool is_batch_complete() const;
  /// Withdraws the messages of read_datagram that have expired since. Returns their number.
  [[nodiscard]] std::size_t remove_expired_messages(int flags);

  /// Follows a read event from the kernel. Returns false if the program must not get it, which
  /// needs `can_withdraw_event`.
  [[nodiscard]] bool report_readiness(bool can_withdraw_event);
  /// Returns the result of FIONREAD.
  [[nodiscard]] int report_size();

  /// Returns true if read_datagram has failed although a datagram is queued.
  [[nodiscard]] bool has_conflict() const { return has_conflict_; }
  /// Returns true if read_datagram has returned a datagram of a channel.
  [[nodiscard]] bool has_read_channel() const { return has_read_channel_; }

 private:
  /// Receives into the workspace the first datagram that has more than `margin` left, unless it
  /// conflicts with the Report. `capacity` is that of the program's buffer. Needs the QueueLock.
  [[nodiscard]] bool find_live_datagram(int flags, Duration margin,
                                        std::size_t capacity = SIZE_MAX);
  /// One step of find_live_datagram. Returns its result, or nothing if it must go on.
  [[nodiscard]] std::optional<bool> examine_first_datagram(int flags, Duration margin,
                                                           std::size_t capacity);
  [[nodiscard]] bool peek_datagram(mmsghdr& message, int flags);
  [[nodiscard]] bool answer_probe(mmsghdr& message, int flags);
  /// Records that the program is told `kind` of the workspace's datagram.
  void record_report(Report::Kind kind);
  void revoke_report(Report report);
  void report_expired_segments();

  UdpSocket socket_;
  Workspace* workspace_;     ///< Null if memory is exhausted.
  Report fulfilled_report_;  ///< By the first message.
  bool has_discarded_ = false;
  bool has_conflict_ = false;
  bool has_read_channel_ = false;
  bool has_described_ = false;  ///< The message must stay the only one.
};

/// With SO_PEEK_OFF, a peek neither starts at a header nor is repeatable, so the library makes
/// none.
[[nodiscard]] bool has_peek_offset(const UdpSocket& socket);

}  // namespace mpdgram::preload
