#pragma once

#include <sys/socket.h>

#include <atomic>
#include <cstdint>
#include <optional>

#include "bindings/preload/report.h"
#include "mpdgram/clock.h"

namespace mpdgram::preload {

/// The size of the tables by descriptor.
inline constexpr std::size_t kMaxDescriptorCount = 65536;

/// Shared by the descriptors of one socket, also across fork. Sockets whose inode numbers collide
/// in the table share a state, which is why its values name their socket.
struct alignas(32) SocketState {
  struct alignas(8) ReportEntry {
    std::uint32_t inode = 0;
    Report report;
  };

  std::atomic<ReportEntry> report_entry;
  std::atomic<TimePoint> revocation_time;   ///< Of the report.
  std::atomic<std::uint64_t> peeked_token;  ///< See Datagram::get_token_hash.
  std::atomic<bool> is_locked;
};

/// A descriptor of a socket that a channel may send to.
class UdpSocket {
 public:
  UdpSocket(int descriptor, std::uint32_t inode);

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] std::uint32_t get_inode() const { return inode_; }
  [[nodiscard]] SocketState& get_state() const { return *state_; }
  /// Returns false with O_NONBLOCK. Keeps errno.
  [[nodiscard]] bool is_blocking() const;

  [[nodiscard]] Report get_report() const;
  void set_report(Report report) const;
  /// Records that the program gets a read event, whatever the queue contains.
  void report_uninspected_event() const;

 private:
  int descriptor_;
  std::uint32_t inode_;
  SocketState* state_;
};

/// Returns nothing for any other descriptor, in most cases without a system call. Keeps errno.
[[nodiscard]] std::optional<UdpSocket> find_udp_socket(int descriptor);
/// Must follow every call that may have given the process a UDP socket as `descriptor`, and
/// announces it. Ignores a negative one. Keeps errno.
void add_descriptor(long descriptor);
/// Must follow every duplication. It makes no system call, since after vfork the memory is that of
/// a process with other descriptors. Ignores a negative `duplicate`.
void copy_classification(long descriptor, long duplicate);
/// Returns 0 if `descriptor` is no socket.
[[nodiscard]] std::uint32_t read_socket_inode(int descriptor);

/// Returns a descriptor that find_udp_socket has returned with `inode`, and that still has it.
[[nodiscard]] std::optional<int> find_classified_descriptor(std::uint32_t inode);
/// Must precede a bind to `name`, since a daemon may send as soon as the port is open.
void prepare_binding(int descriptor, const sockaddr* name, socklen_t name_size);

/// Above the descriptors that programs assign themselves. From 64 on, the kernel would have to
/// enlarge the descriptor table, which stalls a process with threads for milliseconds.
inline constexpr int kMinPrivateDescriptor = 48;

/// A datagram socket of the library. The program may close the descriptor and reuse its number.
struct alignas(8) PrivateSocket {
  [[nodiscard]] bool is_open() const {
    return inode != 0 && read_socket_inode(descriptor) == inode;
  }

  int descriptor = 0;
  std::uint32_t inode = 0;
};

/// The descriptor is -1 after a failure, and otherwise at least `min_descriptor` if possible.
[[nodiscard]] PrivateSocket open_private_socket(int family, int min_descriptor);

/// Keeps other threads and forked processes from changing the queue or the Report during a call.
/// It is held only around calls that do not block.
class QueueLock {
 public:
  explicit QueueLock(const UdpSocket& socket) : QueueLock(socket.get_state().is_locked) {}
  explicit QueueLock(std::atomic<bool>& is_locked);
  QueueLock(const QueueLock&) = delete;
  QueueLock& operator=(const QueueLock&) = delete;
  ~QueueLock();

 private:
  std::atomic<bool>* is_locked_ = nullptr;  ///< Null in a signal handler that interrupts a holder.
};

}  // namespace mpdgram::preload
