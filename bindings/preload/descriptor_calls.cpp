// The replacements of the calls that can create a descriptor of a UDP socket or of an io_uring,
// or close that of an announcement.

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdarg>

#include "bindings/preload/announcement.h"
#include "bindings/preload/deadline.h"
#include "bindings/preload/epoll_registry.h"
#include "bindings/preload/interposition.h"
#include "bindings/preload/receiver.h"
#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {
namespace {

// Old headers lack these. They are equal on all supported architectures.
constexpr long kIoUringSetupNumber = 425;
constexpr long kCloseRangeNumber = 436;
constexpr long kPidfdGetfdNumber = 438;

using SyscallArguments = std::array<long, 6>;

template <typename Descriptor>
Descriptor add_duplicate(long descriptor, Descriptor duplicate) {
  copy_epoll_instance(descriptor, duplicate);
  copy_classification(descriptor, duplicate);
  return duplicate;
}

/// Calls `duplicate`, which replaces `target` by a duplicate of `descriptor`.
auto replace_descriptor(long descriptor, long target, auto duplicate) {
  const bool replaces_announcement = is_announcement_descriptor(target);
  const auto result = add_duplicate(descriptor, duplicate());
  if (replaces_announcement) {
    refresh_announcements();
  }
  return result;
}

/// Calls `close_subrange(first, last)` for the parts of the range that contain no announcement.
/// A program that closes all descriptors but its socket would otherwise get no more datagrams.
int close_around_announcements(unsigned first, unsigned last, auto close_subrange) {
  const unsigned end = get_announcement_descriptor_end();
  for (unsigned descriptor = first; descriptor <= last && descriptor < end; ++descriptor) {
    if (!is_announcement_descriptor(descriptor)) {
      continue;
    }
    if (descriptor > first && close_subrange(first, descriptor - 1) != 0) {
      return -1;
    }
    if (descriptor == last) {
      return 0;
    }
    first = descriptor + 1;
  }
  return close_subrange(first, last);
}

bool is_duplication(long command) { return command == F_DUPFD || command == F_DUPFD_CLOEXEC; }

/// Returns the error of a kernel without io_uring, on which most programs use epoll instead.
int refuse_io_uring() {
  static constinit std::atomic<bool> has_warned = false;
  if (!has_warned.exchange(true)) {
    print_warning({"io_uring is disabled for ", program_invocation_short_name,
                   ", because it would receive without the deadline check"});
  }
  return ENOSYS;
}

template <typename Pointee>
Pointee* to_pointer(long word) {
  return reinterpret_cast<Pointee*>(word);  // NOLINT(performance-no-int-to-ptr)
}

/// Returns nothing unless the call receives from a socket that a channel may send to.
std::optional<ssize_t> filter_syscall(long number, const SyscallArguments& words) {
  const auto descriptor = static_cast<int>(words[0]);
  switch (number) {
    case SYS_read:
      return filter_read(descriptor, to_pointer<void>(words[1]), words[2]);
    case SYS_readv:
      return filter_readv(descriptor, to_pointer<iovec>(words[1]), static_cast<int>(words[2]));
    case SYS_recvfrom:
      return filter_recvfrom(descriptor, to_pointer<void>(words[1]), words[2],
                             static_cast<int>(words[3]), to_pointer<sockaddr>(words[4]),
                             to_pointer<socklen_t>(words[5]));
    case SYS_recvmsg:
      return filter_recvmsg(descriptor, to_pointer<msghdr>(words[1]), static_cast<int>(words[2]));
    case SYS_recvmmsg:
      return filter_recvmmsg(descriptor, to_pointer<mmsghdr>(words[1]), words[2],
                             static_cast<int>(words[3]), to_pointer<timespec>(words[4]));
    default:
      return std::nullopt;
  }
}

bool replaces_descriptor(long number) {
#ifdef SYS_dup2
  if (number == SYS_dup2) {
    return true;
  }
#endif
  return number == SYS_dup3;
}

}  // namespace

MPDGRAM_INTERPOSE(int, socket, (int family, int type, int protocol)) {
  const int descriptor = next_socket(family, type, protocol);
  if (descriptor >= 0 && (family == AF_INET || family == AF_INET6) &&
      (type & ~(SOCK_CLOEXEC | SOCK_NONBLOCK)) == SOCK_DGRAM) {
    const ErrnoGuard errno_guard;
    enable_arrival_times(descriptor);
    add_descriptor(descriptor);
  }
  return descriptor;
}

MPDGRAM_INTERPOSE(int, bind, (int descriptor, const sockaddr* name, socklen_t name_size)) {
  prepare_binding(descriptor, name, name_size);
  const int result = next_bind(descriptor, name, name_size);
  (void)find_udp_socket(descriptor);  // With a port list, only a bound socket has a class.
  return result;
}

MPDGRAM_INTERPOSE(int, close, (int descriptor)) {
  // A program may close each descriptor that /proc lists, and take an error for fatal.
  return is_announcement_descriptor(descriptor) ? 0 : next_close(descriptor);
}

MPDGRAM_INTERPOSE(int, close_range, (unsigned first, unsigned last, int flags)) {
  return close_around_announcements(
      first, last, [&](unsigned low, unsigned high) { return next_close_range(low, high, flags); });
}

// libc's function returns nothing, so the result has no meaning.
MPDGRAM_INTERPOSE(int, closefrom, (int first)) {
  const auto end = static_cast<int>(get_announcement_descriptor_end());
  for (int descriptor = std::max(first, 0); descriptor < end; ++descriptor) {
    if (!is_announcement_descriptor(descriptor)) {
      const ErrnoGuard errno_guard;
      call_kernel(SYS_close, descriptor);
    }
  }
  next_closefrom(std::max(first, end));
  return 0;
}

MPDGRAM_INTERPOSE(int, dup, (int descriptor)) {
  return add_duplicate(descriptor, next_dup(descriptor));
}

MPDGRAM_INTERPOSE(int, dup2, (int descriptor, int target)) {
  return replace_descriptor(descriptor, target, [&] { return next_dup2(descriptor, target); });
}

MPDGRAM_INTERPOSE(int, dup3, (int descriptor, int target, int flags)) {
  return replace_descriptor(descriptor, target,
                            [&] { return next_dup3(descriptor, target, flags); });
}

MPDGRAM_INTERPOSE(int, pidfd_getfd, (int process, int descriptor, unsigned flags)) {
  const int result = next_pidfd_getfd(process, descriptor, flags);
  add_descriptor(result);
  return result;
}

MPDGRAM_INTERPOSE(int, fcntl, (int descriptor, int command, ...)) {
  va_list arguments;
  va_start(arguments, command);
  const int result = next_fcntl(descriptor, command, va_arg(arguments, void*));
  va_end(arguments);
  return is_duplication(command) ? add_duplicate(descriptor, result) : result;
}

extern "C" [[gnu::visibility("default"), gnu::alias("fcntl")]] int wrap_fcntl64(
    int, int, ...) __asm__("fcntl64");

MPDGRAM_INTERPOSE(long, syscall, (long number, ...)) {
  SyscallArguments words{};
  va_list arguments;
  va_start(arguments, number);
  for (long& word : words) {
    word = va_arg(arguments, long);
  }
  va_end(arguments);
  if (number == kIoUringSetupNumber) {
    errno = refuse_io_uring();
    return -1;
  }
  if (const auto result = filter_syscall(number, words)) {
    return *result;
  }
  const auto call_original = [&] {
    return next_syscall(number, words[0], words[1], words[2], words[3], words[4], words[5]);
  };
  const auto descriptor = static_cast<int>(words[0]);
  if (number == SYS_close && is_announcement_descriptor(descriptor)) {
    return 0;
  }
  if (number == kCloseRangeNumber) {
    return close_around_announcements(words[0], words[1], [&](unsigned low, unsigned high) {
      return static_cast<int>(call_kernel(number, low, high, words[2]));
    });
  }
  if (replaces_descriptor(number)) {
    return replace_descriptor(descriptor, static_cast<int>(words[1]), call_original);
  }
  const long result = call_original();
  if (number == SYS_recvmsg && result >= 0) {
    add_passed_descriptors(*to_pointer<msghdr>(words[1]));
  }
  if (number == SYS_socket || number == kPidfdGetfdNumber) {
    add_descriptor(result);
  }
  const bool is_duplicate =
      number == SYS_dup || (number == SYS_fcntl && is_duplication(static_cast<int>(words[1])));
  return is_duplicate ? add_duplicate(descriptor, result) : result;
}

long call_kernel_with_words(long number, long first, long second, long third, long fourth,
                            long fifth, long sixth) {
  return next_syscall(number, first, second, third, fourth, fifth, sixth);
}

// The functions of liburing that create a ring. They return a negated error number.
MPDGRAM_EXPORT(int, io_uring_setup, "io_uring_setup", ()) { return -refuse_io_uring(); }
MPDGRAM_EXPORT(int, io_uring_init, "io_uring_queue_init", ()) { return -refuse_io_uring(); }
MPDGRAM_EXPORT(int, io_uring_init_mem, "io_uring_queue_init_mem", ()) { return -refuse_io_uring(); }
MPDGRAM_EXPORT(int, io_uring_init_params, "io_uring_queue_init_params", ()) {
  return -refuse_io_uring();
}

}  // namespace mpdgram::preload
