// The replacements of poll, select, epoll and FIONREAD. They discard expired datagrams before they
// report a socket as readable, as the kernel does with those that have a bad checksum.

#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/select.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <cstdarg>
#include <span>

#include "bindings/preload/interposition.h"
#include "bindings/preload/queue_reader.h"
#include "runtime/io/clock.h"

namespace mpdgram::preload {
namespace {

constexpr short kReadEvents = POLLIN | POLLRDNORM;

/// A peek would consume a pending error, and after a shutdown a read never blocks.
bool has_error_or_shutdown(const UdpSocket& socket) {
  pollfd request{socket.get_descriptor(), POLLRDHUP, 0};
  timespec timeout{};
  return call_kernel(SYS_ppoll, &request, 1, &timeout, nullptr) != 0;
}

struct QueueHead {
  ssize_t size = -1;  ///< Of the next datagram, or -1 if there is none or it cannot be inspected.
  bool was_emptied = false;  ///< The queue had only expired datagrams.
};

QueueHead inspect_queue(const UdpSocket& socket) {
  const ErrnoGuard errno_guard;
  if (has_error_or_shutdown(socket) || has_peek_offset(socket)) {
    return {};
  }
  QueueReader reader{socket};
  const ssize_t size = reader.peek_size();
  return {size, size < 0 && reader.has_discarded()};
}

/// Takes a socket that the kernel has reported as readable. Returns false if it no longer is.
bool confirm_readiness(const std::optional<UdpSocket>& socket) {
  if (!socket) {
    return true;
  }
  // An inspection takes three system calls, which a socket without a channel should not pay.
  const bool is_readable =
      socket->get_state().plain_inode == socket->get_inode() || !inspect_queue(*socket).was_emptied;
  socket->set_readiness(is_readable ? Readiness::reported : Readiness::unknown);
  return is_readable;
}

/// Repeats `wait(remaining_time)` for as long as `filter(ready_count)` removes all of its events.
/// `timeout` is negative if there is none.
int wait_for_events(Duration timeout, auto wait, auto filter) {
  const TimePoint start_time = timeout > Duration{} ? io::read_host_time() : TimePoint{};
  for (Duration remaining_time = timeout;;) {
    const int ready_count = wait(remaining_time);
    if (ready_count <= 0) {
      return ready_count;
    }
    if (const int confirmed_count = filter(ready_count); confirmed_count > 0) {
      return confirmed_count;
    }
    if (timeout >= Duration{}) {
      remaining_time = timeout - (io::read_host_time() - start_time);
      if (remaining_time <= Duration{}) {
        return 0;
      }
    }
  }
}

/// For a call whose timeout is in milliseconds.
int wait_for_events(int timeout_ms, auto wait, auto filter) {
  const auto wait_for_duration = [&](Duration time) {
    return wait(static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(time).count()));
  };
  return wait_for_events(Duration{std::chrono::milliseconds{timeout_ms}}, wait_for_duration,
                         filter);
}

/// For a call whose timeout is a timespec. An absent, invalid or huge one is passed on unchanged.
int wait_for_events(const timespec* timeout, auto wait, auto filter) {
  const bool is_finite = timeout != nullptr && timeout->tv_sec >= 0 && timeout->tv_sec <= INT_MAX &&
                         timeout->tv_nsec >= 0 && timeout->tv_nsec < std::nano::den;
  const auto wait_for_duration = [&](Duration time) {
    const timespec converted_time = is_finite ? io::to_timespec(time) : timespec{};
    return wait(is_finite ? &converted_time : timeout);
  };
  return wait_for_events(is_finite ? io::to_duration(*timeout) : Duration{-1}, wait_for_duration,
                         filter);
}

int filter_poll_events(std::span<pollfd> requests, int ready_count) {
  for (pollfd& request : requests) {
    if ((request.revents & kReadEvents) != 0 && !confirm_readiness(find_udp_socket(request.fd))) {
      request.revents &= ~kReadEvents;
      ready_count -= request.revents == 0 ? 1 : 0;
    }
  }
  return ready_count;
}

/// The three sets of a call of select, which it overwrites with its result.
class SelectSets {
 public:
  SelectSets(int descriptor_count, const std::array<fd_set*, 3>& sets)
      : sets_(sets),
        word_count_((std::clamp(descriptor_count, 0, FD_SETSIZE) + NFDBITS - 1) / NFDBITS),
        is_repeatable_(descriptor_count <= FD_SETSIZE) {
    for (std::size_t index = 0; index < sets_.size(); ++index) {
      std::ranges::copy(get_words(sets_[index]), requests_[index].fds_bits);
    }
  }

  void restore_requests() {
    for (std::size_t index = 0; index < sets_.size() && has_result_; ++index) {
      const auto words = get_words(sets_[index]);
      std::copy_n(requests_[index].fds_bits, words.size(), words.begin());
    }
    has_result_ = true;
  }

  int filter_events(int ready_count) {
    for (int first_descriptor = 0; fd_mask & word : get_words(sets_.front())) {
      for (auto bits = static_cast<unsigned long>(word); bits != 0; bits &= bits - 1) {
        const int index = std::countr_zero(bits);
        const auto socket = find_udp_socket(first_descriptor + index);
        if (socket && !is_repeatable_) {
          socket->set_readiness(Readiness::reported);
        } else if (!confirm_readiness(socket)) {
          word ^= static_cast<fd_mask>(1UL << index);
          --ready_count;
        }
      }
      first_descriptor += NFDBITS;
    }
    return ready_count;
  }

 private:
  [[nodiscard]] std::span<fd_mask> get_words(fd_set* set) const {
    return set == nullptr ? std::span<fd_mask>{} : std::span{set->fds_bits, word_count_};
  }

  std::array<fd_set*, 3> sets_;
  std::size_t word_count_;
  bool is_repeatable_;  ///< Otherwise the size of the sets is unknown.
  bool has_result_ = false;
  std::array<fd_set, 3> requests_;
};

/// Finds the socket of an epoll event, which has only the program's data. A colliding entry
/// replaces an earlier one, whose events are then not filtered.
class EpollRegistry {
 public:
  /// `socket` is nothing if events with `data` must not be filtered.
  void set_socket(int epoll_descriptor, std::uint64_t data, std::optional<UdpSocket> socket) {
    Entry& entry = get_entry(epoll_descriptor, data);
    const std::uint64_t key = make_key(epoll_descriptor, data);
    if (socket) {
      const std::uint64_t value = std::uint64_t{socket->get_inode()} << 32U |
                                  static_cast<std::uint32_t>(socket->get_descriptor());
      entry.value = value;
      entry.masked_key = key ^ value;
    } else if ((entry.masked_key ^ entry.value) == key) {
      entry.value = 0;
    }
  }

  int filter_events(int epoll_descriptor, epoll_event* events, int ready_count) {
    int confirmed_count = 0;
    for (epoll_event event : std::span{events, static_cast<std::size_t>(ready_count)}) {
      if ((event.events & kReadEvents) != 0 &&
          !confirm_readiness(find_socket(epoll_descriptor, event.data.u64))) {
        event.events &= ~kReadEvents;
      }
      if (event.events != 0) {
        events[confirmed_count++] = event;
      }
    }
    return confirmed_count;
  }

 private:
  /// The mask makes a concurrent update look like another key.
  struct Entry {
    std::atomic<std::uint64_t> masked_key;
    std::atomic<std::uint64_t> value;  ///< The inode number and the descriptor, or 0.
  };
  static constexpr unsigned kIndexBitCount = 12;
  static constexpr std::uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;

  static std::uint64_t make_key(int epoll_descriptor, std::uint64_t data) {
    return (data + static_cast<std::uint64_t>(epoll_descriptor) * kHashMultiplier) *
           kHashMultiplier;
  }
  Entry& get_entry(int epoll_descriptor, std::uint64_t data) {
    return entries_[make_key(epoll_descriptor, data) >> (64 - kIndexBitCount)];
  }
  std::optional<UdpSocket> find_socket(int epoll_descriptor, std::uint64_t data) {
    const Entry& entry = get_entry(epoll_descriptor, data);
    const std::uint64_t value = entry.value;
    if (value == 0 || (entry.masked_key ^ value) != make_key(epoll_descriptor, data)) {
      return std::nullopt;
    }
    const auto socket = find_udp_socket(static_cast<int>(value & UINT32_MAX));
    return socket && socket->get_inode() == value >> 32U ? socket : std::nullopt;
  }

  std::array<Entry, 1U << kIndexBitCount> entries_{};
};

constinit EpollRegistry epoll_registry;

auto make_epoll_filter(int epoll_descriptor, epoll_event* events) {
  return [=](int ready_count) {
    return epoll_registry.filter_events(epoll_descriptor, events, ready_count);
  };
}

/// Corrects the `size` that FIONREAD has returned for `socket`.
void filter_next_size(const UdpSocket& socket, int& size) {
  const QueueHead head = inspect_queue(socket);
  if (head.size >= 0) {
    size = static_cast<int>(head.size);
    socket.set_readiness(Readiness::reported);
  } else if (head.was_emptied) {
    size = 0;
    if (socket.get_readiness() == Readiness::reported) {
      socket.set_readiness(Readiness::revoked);
    }
  }
}

}  // namespace

MPDGRAM_INTERPOSE(int, poll, (pollfd * requests, nfds_t count, int timeout_ms)) {
  return wait_for_events(
      timeout_ms, [&](int time_ms) { return next_poll(requests, count, time_ms); },
      [&](int ready_count) { return filter_poll_events(std::span(requests, count), ready_count); });
}

MPDGRAM_INTERPOSE(int, ppoll,
                  (pollfd * requests, nfds_t count, const timespec* timeout,
                   const sigset_t* signals)) {
  return wait_for_events(
      timeout, [&](const timespec* time) { return next_ppoll(requests, count, time, signals); },
      [&](int ready_count) { return filter_poll_events(std::span(requests, count), ready_count); });
}

MPDGRAM_EXPORT(int, poll_chk, "__poll_chk",
               (pollfd * requests, nfds_t count, int timeout_ms, size_t capacity)) {
  check_buffer_size(count, capacity / sizeof(pollfd));
  return wrap_poll(requests, count, timeout_ms);
}

MPDGRAM_EXPORT(int, ppoll_chk, "__ppoll_chk",
               (pollfd * requests, nfds_t count, const timespec* timeout, const sigset_t* signals,
                size_t capacity)) {
  check_buffer_size(count, capacity / sizeof(pollfd));
  return wrap_ppoll(requests, count, timeout, signals);
}

MPDGRAM_INTERPOSE(int, select,
                  (int count, fd_set* readers, fd_set* writers, fd_set* errors, timeval* timeout)) {
  SelectSets sets{count, {readers, writers, errors}};
  const auto wait = [&](Duration /*time*/) {  // select itself reduces `timeout`.
    sets.restore_requests();
    return next_select(count, readers, writers, errors, timeout);
  };
  return wait_for_events(Duration{-1}, wait,
                         [&](int ready_count) { return sets.filter_events(ready_count); });
}

MPDGRAM_INTERPOSE(int, pselect,
                  (int count, fd_set* readers, fd_set* writers, fd_set* errors,
                   const timespec* timeout, const sigset_t* signals)) {
  SelectSets sets{count, {readers, writers, errors}};
  const auto wait = [&](const timespec* time) {
    sets.restore_requests();
    return next_pselect(count, readers, writers, errors, time, signals);
  };
  return wait_for_events(timeout, wait,
                         [&](int ready_count) { return sets.filter_events(ready_count); });
}

MPDGRAM_INTERPOSE(int, epoll_ctl,
                  (int epoll_descriptor, int operation, int descriptor, epoll_event* event)) {
  const int result = next_epoll_ctl(epoll_descriptor, operation, descriptor, event);
  if (result != 0) {
    return result;
  }
  const auto socket = find_udp_socket(descriptor);
  if (socket) {
    socket->set_in_epoll(operation != EPOLL_CTL_DEL && (event->events & kReadEvents) != 0);
  }
  if (operation != EPOLL_CTL_DEL) {
    // A program that misses a one-shot event would never rearm it.
    epoll_registry.set_socket(epoll_descriptor, event->data.u64,
                              (event->events & EPOLLONESHOT) == 0 ? socket : std::nullopt);
  }
  return 0;
}

MPDGRAM_INTERPOSE(int, epoll_wait,
                  (int descriptor, epoll_event* events, int capacity, int timeout_ms)) {
  return wait_for_events(
      timeout_ms,
      [&](int time_ms) { return next_epoll_wait(descriptor, events, capacity, time_ms); },
      make_epoll_filter(descriptor, events));
}

MPDGRAM_INTERPOSE(int, epoll_pwait,
                  (int descriptor, epoll_event* events, int capacity, int timeout_ms,
                   const sigset_t* signals)) {
  return wait_for_events(
      timeout_ms,
      [&](int time_ms) { return next_epoll_pwait(descriptor, events, capacity, time_ms, signals); },
      make_epoll_filter(descriptor, events));
}

MPDGRAM_INTERPOSE(int, epoll_pwait2,
                  (int descriptor, epoll_event* events, int capacity, const timespec* timeout,
                   const sigset_t* signals)) {
  const auto wait = [&](const timespec* time) {
    return next_epoll_pwait2(descriptor, events, capacity, time, signals);
  };
  return wait_for_events(timeout, wait, make_epoll_filter(descriptor, events));
}

MPDGRAM_INTERPOSE(int, ioctl, (int descriptor, unsigned long request, ...)) {
  va_list arguments;
  va_start(arguments, request);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  const int result = next_ioctl(descriptor, request, argument);
  if (result == 0 && request == FIONREAD && *static_cast<int*>(argument) > 0) {
    if (const auto socket = find_udp_socket(descriptor)) {
      filter_next_size(*socket, *static_cast<int*>(argument));
    }
  }
  return result;
}

}  // namespace mpdgram::preload
