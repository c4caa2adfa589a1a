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
#include <functional>
#include <span>

#include "bindings/preload/epoll_registry.h"
#include "bindings/preload/interposition.h"
#include "bindings/preload/latest_wait.h"
#include "bindings/preload/queue_reader.h"
#include "bindings/preload/read_retry.h"
#include "runtime/io/clock.h"

namespace mpdgram::preload {
namespace {

constexpr short kReadEvents = POLLIN | POLLRDNORM;

/// A peek would consume a pending error, and after a shutdown a read never blocks.
bool can_inspect_queue(const UdpSocket& socket) {
  pollfd request{socket.get_descriptor(), POLLRDHUP, 0};
  timespec timeout{};
  return call_kernel(SYS_ppoll, &request, 1, &timeout, nullptr) == 0 && !has_peek_offset(socket);
}

/// Takes a socket that the kernel has reported as readable. See QueueReader::report_readiness.
bool confirm_readiness(const UdpSocket& socket, bool can_withdraw_event) {
  const ErrnoGuard errno_guard;
  if (!can_inspect_queue(socket)) {
    socket.report_uninspected_event();
    return true;
  }
  return QueueReader{socket}.report_readiness(can_withdraw_event);
}

/// Repeats `wait(remaining_time)` for as long as `filter(ready_count, end_time)` removes all of its
/// events. `timeout` is negative if there is none.
int wait_for_events(Duration timeout, auto wait, auto filter) {
  TimePoint end_time = timeout < Duration{} ? kNever : kDistantPast;
  if (timeout > Duration{}) {
    end_time = io::read_host_time() + timeout;
  }
  for (Duration remaining_time = timeout;;) {
    const int ready_count = wait(remaining_time);
    if (ready_count <= 0) {
      return ready_count;
    }
    if (const int confirmed_count = filter(ready_count, end_time); confirmed_count > 0) {
      return confirmed_count;
    }
    if (end_time != kNever) {
      const TimePoint now = io::read_host_time();
      if (now >= end_time) {
        return 0;
      }
      remaining_time = end_time - now;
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

auto make_poll_filter(std::span<pollfd> requests) {
  return [=](int ready_count, TimePoint end_time) {
    bool has_socket = false;
    for (pollfd& request : requests) {
      const auto socket =
          (request.revents & kReadEvents) != 0 ? find_udp_socket(request.fd) : std::nullopt;
      has_socket |= socket.has_value();
      if (socket && !confirm_readiness(*socket, true)) {
        request.revents &= ~kReadEvents;
        ready_count -= request.revents == 0 ? 1 : 0;
      }
    }
    if (has_socket) {
      Wait wait{end_time};
      for (const pollfd& request : requests) {
        wait.add_request(request.fd, request.events);
      }
      wait.record_as_latest();
    }
    return ready_count;
  };
}

/// Calls `handle_descriptor` for each bit of `word`, which has `index` in an fd_set.
void visit_descriptors(fd_mask word, std::size_t index, auto handle_descriptor) {
  for (auto bits = static_cast<unsigned long>(word); bits != 0; bits &= bits - 1) {
    handle_descriptor(static_cast<int>(index * NFDBITS) + std::countr_zero(bits));
  }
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

  int filter_events(int ready_count, TimePoint end_time) {
    bool has_socket = false;
    // The kernel has written at least the words that hold its events.
    for (int index = 0, unseen_count = ready_count; sets_.front() != nullptr && unseen_count > 0;
         ++index) {
      for (fd_set* const set : sets_) {
        const fd_mask word = set != nullptr ? get_word(*set, index) : 0;
        unseen_count -= std::popcount(static_cast<unsigned long>(word));
      }
      fd_mask& word = get_word(*sets_.front(), index);
      visit_descriptors(word, index, [&](int descriptor) {
        const auto socket = find_udp_socket(descriptor);
        has_socket |= socket.has_value();
        if (socket && !confirm_readiness(*socket, is_repeatable_)) {
          word ^= static_cast<fd_mask>(1UL << descriptor % NFDBITS);
          --ready_count;
        }
      });
    }
    if (has_socket) {
      record_wait(end_time);
    }
    return ready_count;
  }

 private:
  /// A set may be larger than its type.
  static fd_mask& get_word(fd_set& set, int index) {
    return reinterpret_cast<fd_mask*>(&set)[index];
  }

  void record_wait(TimePoint end_time) const {
    constexpr std::array<short, 3> kEvents{POLLIN, POLLOUT, POLLPRI};
    Wait wait{is_repeatable_ ? end_time : kDistantPast};
    for (std::size_t set = 0; set < sets_.size(); ++set) {
      for (std::size_t index = 0; index < get_words(sets_[set]).size(); ++index) {
        visit_descriptors(requests_[set].fds_bits[index], index,
                          [&](int descriptor) { wait.add_request(descriptor, kEvents[set]); });
      }
    }
    wait.record_as_latest();
  }

  [[nodiscard]] std::span<fd_mask> get_words(fd_set* set) const {
    return set == nullptr ? std::span<fd_mask>{} : std::span{set->fds_bits, word_count_};
  }

  std::array<fd_set*, 3> sets_;
  std::size_t word_count_;
  bool is_repeatable_;  ///< Otherwise the size of the sets is unknown.
  bool has_result_ = false;
  std::array<fd_set, 3> requests_;
};

bool confirm_epoll_event(const EpollRegistration& registration) {
  const UdpSocket& socket = registration.socket;
  if (read_socket_inode(socket.get_descriptor()) != socket.get_inode()) {
    socket.report_uninspected_event();
    return true;
  }
  // A program that misses a one-shot event would never rearm it.
  return confirm_readiness(socket, !registration.is_one_shot);
}

auto make_epoll_filter(int epoll_descriptor, epoll_event* events) {
  return [=](int ready_count, TimePoint end_time) {
    const ErrnoGuard errno_guard;
    int confirmed_count = 0;
    for (epoll_event event : std::span{events, static_cast<std::size_t>(ready_count)}) {
      if (const auto registration = (event.events & kReadEvents) != 0
                                        ? find_epoll_registration(epoll_descriptor, event.data.u64)
                                        : std::nullopt) {
        event.events &= confirm_epoll_event(*registration) ? ~0U : ~std::uint32_t{kReadEvents};
        Wait wait{end_time};
        wait.add_request(epoll_descriptor, POLLIN);
        wait.record_as_latest();
      }
      if (event.events != 0) {
        events[confirmed_count++] = event;
      }
    }
    return confirmed_count;
  };
}

}  // namespace

MPDGRAM_INTERPOSE(int, poll, (pollfd * requests, nfds_t count, int timeout_ms)) {
  if (take_poll_timeout({requests, count}, timeout_ms)) {
    requests->revents = 0;
    return 0;
  }
  const int ready_count = wait_for_events(
      timeout_ms, [&](int time_ms) { return next_poll(requests, count, time_ms); },
      make_poll_filter({requests, count}));
  if (ready_count > 0) {
    record_poll({requests, count}, timeout_ms);
  }
  return ready_count;
}

MPDGRAM_INTERPOSE(int, ppoll,
                  (pollfd * requests, nfds_t count, const timespec* timeout,
                   const sigset_t* signals)) {
  return wait_for_events(
      timeout, [&](const timespec* time) { return next_ppoll(requests, count, time, signals); },
      make_poll_filter({requests, count}));
}

int call_original_ppoll(pollfd* requests, nfds_t count, const timespec* timeout) {
  return next_ppoll(requests, count, timeout, nullptr);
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
  return wait_for_events(Duration{-1}, wait, [&](int ready_count, TimePoint end_time) {
    if (timeout != nullptr && timeout->tv_sec <= INT_MAX) {
      end_time = io::read_host_time() + io::to_duration({timeout->tv_sec, timeout->tv_usec * 1000});
    }
    return sets.filter_events(ready_count, end_time);
  });
}

MPDGRAM_INTERPOSE(int, pselect,
                  (int count, fd_set* readers, fd_set* writers, fd_set* errors,
                   const timespec* timeout, const sigset_t* signals)) {
  SelectSets sets{count, {readers, writers, errors}};
  const auto wait = [&](const timespec* time) {
    sets.restore_requests();
    return next_pselect(count, readers, writers, errors, time, signals);
  };
  return wait_for_events(timeout, wait, std::bind_front(&SelectSets::filter_events, &sets));
}

MPDGRAM_INTERPOSE(int, epoll_create, (int size)) {
  const int descriptor = next_epoll_create(size);
  add_epoll_instance(descriptor);
  return descriptor;
}

MPDGRAM_INTERPOSE(int, epoll_create1, (int flags)) {
  const int descriptor = next_epoll_create1(flags);
  add_epoll_instance(descriptor);
  return descriptor;
}

MPDGRAM_INTERPOSE(int, epoll_ctl,
                  (int epoll_descriptor, int operation, int descriptor, epoll_event* event)) {
  const int result = next_epoll_ctl(epoll_descriptor, operation, descriptor, event);
  if (result == 0 && operation != EPOLL_CTL_DEL) {
    set_epoll_registration(epoll_descriptor, descriptor, *event);
  }
  return result;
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
  if (result == 0 && request == FIONREAD) {
    const ErrnoGuard errno_guard;
    if (const auto socket = find_udp_socket(descriptor); socket && can_inspect_queue(*socket)) {
      *static_cast<int*>(argument) = QueueReader{*socket}.report_size();
    }
  }
  return result;
}

}  // namespace mpdgram::preload
