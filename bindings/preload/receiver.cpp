#include "bindings/preload/receiver.h"

#include <poll.h>
#include <pthread.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <span>

#include "bindings/preload/datagram.h"
#include "bindings/preload/interposition.h"
#include "bindings/preload/latest_wait.h"
#include "bindings/preload/queue_reader.h"
#include "bindings/preload/read_retry.h"
#include "runtime/io/clock.h"

namespace mpdgram::preload {
namespace {

bool is_filtered(const UdpSocket& socket, int flags) {
  if ((flags & MSG_ERRQUEUE) != 0) {
    return false;
  }
  const bool is_bypass = (flags & MSG_PEEK) != 0 && has_peek_offset(socket);
  static constinit std::atomic<bool> has_warned = false;
  if (is_bypass && !has_warned.exchange(true)) {
    warn_of_bypass("a peek with SO_PEEK_OFF");
  }
  return !is_bypass;
}

bool is_valid_message(const msghdr& message) {
  return message.msg_iovlen <= IOV_MAX && (message.msg_iovlen == 0 || message.msg_iov != nullptr) &&
         std::ranges::none_of(std::span{message.msg_iov, message.msg_iovlen}, [](iovec buffer) {
           return buffer.iov_base == nullptr && buffer.iov_len > 0;
         });
}

/// One call of recvmmsg. The other receive calls are such a call with one message.
class ReceiveCall {
 public:
  ReceiveCall(const UdpSocket& socket, std::span<mmsghdr> messages, int flags, timespec* timeout)
      : socket_(socket),
        messages_(messages),
        flags_(flags),
        timeout_(timeout),
        end_time_(timeout != nullptr ? io::read_host_time() + io::to_duration(*timeout) : kNever) {}

  /// Returns the number of filled messages, or -1 with errno.
  int receive_messages() {
    pthread_testcancel();
    const int previous_errno = errno;
    while (read_queue() && wait_for_datagram()) {
    }
    const Report report = socket_.get_report();
    record_receive_call(socket_, filled_count_ == 0 && errno == EAGAIN && report.is_revoked &&
                                     report.is_description());
    if (filled_count_ == 0) {
      // EAGAIN tells the program that the datagram is gone, and an error may have been its event.
      if (errno == EAGAIN || (errno != EINTR && !report.is_description())) {
        socket_.set_report({});
      }
      return -1;
    }
    errno = previous_errno;
    return static_cast<int>(filled_count_);
  }

 private:
  /// Returns true if the queue is empty, and the call should wait for another datagram.
  bool read_queue() {
    while (true) {
      QueueReader reader{socket_};
      const bool should_wait = fill_messages(reader);
      const std::size_t expired_count =
          messages_.size() > 1 ? reader.remove_expired_messages(flags_) : 0;
      filled_count_ -= expired_count;
      if (expired_count == 0 || filled_count_ > 0) {
        return should_wait;
      }
    }
  }

  /// Returns the result for read_queue.
  bool fill_messages(QueueReader& reader) {
    do {
      if (!reader.read_datagram(messages_[filled_count_], flags_ & ~MSG_WAITFORONE,
                                messages_.size() - filled_count_ - 1)) {
        return errno == EAGAIN && may_block(reader);
      }
      ++filled_count_;
      wait_start_.reset();
      if (timeout_ != nullptr) {  // Like the kernel, which checks it only after a datagram.
        const Duration remaining_time = std::max(end_time_ - io::read_host_time(), Duration{});
        *timeout_ = io::to_timespec(remaining_time);
        if (remaining_time == Duration{}) {
          break;
        }
      }
    } while (filled_count_ < messages_.size() && !reader.is_batch_complete());
    return false;
  }

  [[nodiscard]] bool may_block(const QueueReader& reader) const {
    // A channel's datagram would expire while it waits for the rest of a batch.
    if ((flags_ & MSG_DONTWAIT) != 0 || reader.has_read_channel() || reader.has_conflict() ||
        (filled_count_ > 0 && (flags_ & MSG_WAITFORONE) != 0)) {
      return false;
    }
    const Report report = socket_.get_report();
    return !report.is_revoked || (report.kind != Report::Kind::datagram && socket_.is_blocking());
  }

  /// Waits in a peek, so that the kernel applies O_NONBLOCK, SO_RCVTIMEO, SA_RESTART and shutdown.
  /// Returns true if a datagram has arrived.
  bool wait_for_datagram() {
    const bool is_first_wait = !wait_start_;
    if (is_first_wait) {
      wait_start_ = io::read_host_time();
    }
    if (socket_.get_report().is_revoked ? !Wait::resume_latest(socket_, read_timeout_end())
                                        : !is_first_wait && !wait_for_rest_of_timeout()) {
      return false;
    }
    SocketName source{};
    iovec buffer{&source, 0};  // qemu-user does not wait without a buffer.
    msghdr probe{&source, sizeof(source), &buffer, 1};
    if (call_original_recvmsg(socket_.get_descriptor(), &probe, MSG_PEEK) < 0) {
      return false;
    }
    if (probe.msg_namelen > 0) {
      return true;
    }
    // After a shutdown, every call returns an empty message without a source.
    for (; filled_count_ < messages_.size(); ++filled_count_) {
      auto& [message, size] = messages_[filled_count_];
      message.msg_namelen = message.msg_name != nullptr ? 0 : message.msg_namelen;
      message.msg_controllen = message.msg_flags = size = 0;
    }
    return false;
  }

  /// Returns when SO_RCVTIMEO ends the wait.
  [[nodiscard]] TimePoint read_timeout_end() const {
    timeval value{};
    socklen_t size = sizeof(value);
    getsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_RCVTIMEO, &value, &size);
    const Duration timeout =
        io::to_duration({std::min<time_t>(value.tv_sec, INT_MAX), value.tv_usec * 1000});
    return timeout == Duration{} ? kNever : *wait_start_ + timeout;
  }

  /// An expired datagram must not restart SO_RCVTIMEO. Returns false with errno when that ends.
  [[nodiscard]] bool wait_for_rest_of_timeout() const {
    const TimePoint end_time = read_timeout_end();
    pollfd request{socket_.get_descriptor(), POLLIN, 0};
    return end_time == kNever || !socket_.is_blocking() ||
           wait_for_first_request({&request, 1}, end_time);
  }

  UdpSocket socket_;
  std::span<mmsghdr> messages_;
  int flags_;
  timespec* timeout_;
  TimePoint end_time_;
  std::size_t filled_count_ = 0;
  std::optional<TimePoint> wait_start_;  ///< Of the wait for the next message.
};

std::optional<ssize_t> receive_message(const UdpSocket& socket, msghdr& message, int flags) {
  if (!is_filtered(socket, flags) || !is_valid_message(message)) {
    return std::nullopt;
  }
  mmsghdr entry{message, 0};
  if (ReceiveCall{socket, {&entry, 1}, flags, nullptr}.receive_messages() < 0) {
    return -1;
  }
  message = entry.msg_hdr;
  return entry.msg_len;
}

}  // namespace

std::optional<ssize_t> filter_recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags,
                                       timespec* timeout) {
  const auto socket = find_udp_socket(descriptor);
  if (!socket || messages == nullptr || !is_filtered(*socket, flags) ||
      (timeout != nullptr &&
       (timeout->tv_sec < 0 || timeout->tv_nsec < 0 || timeout->tv_nsec >= std::nano::den))) {
    return std::nullopt;
  }
  const mmsghdr* const valid_end = std::ranges::find_if_not(
      messages, messages + std::min<unsigned>(count, IOV_MAX), is_valid_message, &mmsghdr::msg_hdr);
  if (valid_end == messages) {
    return std::nullopt;
  }
  const bool is_unlimited = timeout != nullptr && timeout->tv_sec > INT_MAX;
  return ReceiveCall{*socket,
                     {messages, static_cast<std::size_t>(valid_end - messages)},
                     flags,
                     is_unlimited ? nullptr : timeout}
      .receive_messages();
}

std::optional<ssize_t> filter_recvmsg(int descriptor, msghdr* message, int flags) {
  const auto socket = find_udp_socket(descriptor);
  return socket && message != nullptr ? receive_message(*socket, *message, flags) : std::nullopt;
}

std::optional<ssize_t> filter_recvfrom(int descriptor, void* buffer, size_t size, int flags,
                                       sockaddr* name, socklen_t* name_size) {
  const auto socket = find_udp_socket(descriptor);
  if (!socket || (name != nullptr && name_size == nullptr)) {
    return std::nullopt;
  }
  iovec vector{buffer, size};
  msghdr message{.msg_name = name,
                 .msg_namelen = name != nullptr ? *name_size : 0,
                 .msg_iov = &vector,
                 .msg_iovlen = 1};
  const auto result = receive_message(*socket, message, flags);
  if (result >= 0 && name != nullptr) {
    *name_size = message.msg_namelen;
  }
  return result;
}

std::optional<ssize_t> filter_readv(int descriptor, const iovec* buffers, int count, int flags) {
  const auto socket = find_udp_socket(descriptor);
  if (!socket) {
    return std::nullopt;
  }
  msghdr message{.msg_iov = const_cast<iovec*>(buffers), .msg_iovlen = static_cast<size_t>(count)};
  // A read of no bytes leaves the queue unchanged.
  if (!is_valid_message(message) ||
      std::ranges::count(buffers, buffers + count, 0U, &iovec::iov_len) == count) {
    return std::nullopt;
  }
  return receive_message(*socket, message, flags);
}

std::optional<ssize_t> filter_read(int descriptor, void* buffer, size_t size) {
  const iovec vector{buffer, size};
  return filter_readv(descriptor, &vector, 1);
}

void add_passed_descriptors(msghdr& message) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr;
       item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_RIGHTS) {
      continue;
    }
    for (std::size_t offset = 0; CMSG_LEN(offset + sizeof(int)) <= item->cmsg_len;
         offset += sizeof(int)) {
      int descriptor = 0;
      std::memcpy(&descriptor, CMSG_DATA(item) + offset, sizeof(descriptor));
      add_descriptor(descriptor);
    }
  }
}

}  // namespace mpdgram::preload
