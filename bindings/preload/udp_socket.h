#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

namespace mpdgram::preload {

/// What the program has been told of a socket's queue since its latest receive call.
enum class Readiness : std::uint8_t {
  unknown,
  reported,  ///< A datagram is queued, so the program may count on a receive call not to block.
  revoked,   ///< As `reported`, but the library has since discarded that datagram.
};

/// Shared by the descriptors of one socket, also across fork. Sockets whose inode numbers collide
/// in the table share a state, which is why its values name their socket.
struct alignas(32) SocketState {
  std::atomic<std::uint64_t> readiness;     ///< The inode number, times 256, plus a Readiness.
  std::atomic<std::uint64_t> peeked_token;  ///< See Datagram::get_token_prefix.
  std::atomic<std::uint32_t> epoll_inode;   ///< Of the socket, while an epoll instance has it.
  /// Of the socket, if the latest datagram that the program has read was from no channel.
  std::atomic<std::uint32_t> plain_inode;
  std::atomic<bool> is_locked;
};

/// A descriptor of a socket that a channel may send to.
class UdpSocket {
 public:
  UdpSocket(int descriptor, std::uint32_t inode, SocketState& state)
      : descriptor_(descriptor), inode_(inode), state_(&state) {}

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] std::uint32_t get_inode() const { return inode_; }
  [[nodiscard]] SocketState& get_state() const { return *state_; }

  void set_readiness(Readiness readiness) const;
  [[nodiscard]] Readiness get_readiness() const;
  /// epoll does not name the descriptors that it reports, so they all count as `reported`.
  void set_in_epoll(bool is_in_epoll) const;

 private:
  int descriptor_;
  std::uint32_t inode_;
  SocketState* state_;
};

/// Returns nothing for any other descriptor, in most cases without a system call. Keeps errno.
[[nodiscard]] std::optional<UdpSocket> find_udp_socket(int descriptor);
/// Must follow every call that may have made `descriptor` a UDP socket. Ignores a negative one.
void invalidate_descriptor(long descriptor);
/// Returns 0 if `descriptor` is no socket.
[[nodiscard]] std::uint32_t read_socket_inode(int descriptor);

/// Keeps other threads and forked processes from taking a datagram between a peek and its removal.
/// It is held only around calls that do not block.
class QueueLock {
 public:
  explicit QueueLock(const UdpSocket& socket);
  QueueLock(const QueueLock&) = delete;
  QueueLock& operator=(const QueueLock&) = delete;
  ~QueueLock();

 private:
  std::atomic<bool>* is_locked_ = nullptr;  ///< Null in a signal handler that interrupts a holder.
};

}  // namespace mpdgram::preload
