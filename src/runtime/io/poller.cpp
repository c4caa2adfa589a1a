#include "runtime/io/poller.h"

#include <sys/epoll.h>

#include <algorithm>

#include "runtime/io/clock.h"

namespace mpdgram::io {

bool wait_until_readable(int descriptor, Duration timeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return wait_until_readable({&request, 1}, timeout);
}

bool wait_until_readable(std::span<pollfd> requests, Duration timeout) {
  const timespec limit = to_timespec(std::max(timeout, Duration::zero()));
  return ppoll(requests.data(), requests.size(), timeout == kNoTimeout ? nullptr : &limit,
               nullptr) > 0;
}

PollerRegistration::~PollerRegistration() {
  if (poller_ >= 0) {
    epoll_ctl(poller_, EPOLL_CTL_DEL, descriptor_, nullptr);
  }
}

Result<Poller> Poller::open() {
  return adopt_descriptor(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")
      .map([](FileDescriptor descriptor) { return Poller{std::move(descriptor)}; });
}

Result<void> Poller::add_descriptor(int descriptor, std::uint64_t token, bool reports_writable) {
  epoll_event event{.events = reports_writable ? EPOLLIN | EPOLLOUT : std::uint32_t{EPOLLIN},
                    .data = {.u64 = token}};
  if (epoll_ctl(descriptor_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_system_error("cannot add a descriptor to an epoll instance");
  }
  return {};
}

void Poller::remove_descriptor(int descriptor) {
  epoll_ctl(descriptor_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

Result<PollerRegistration> Poller::register_descriptor(int descriptor, std::uint64_t token) {
  return add_descriptor(descriptor, token).map([&] {
    return PollerRegistration{descriptor_.get(), descriptor};
  });
}

std::span<const std::uint64_t> Poller::wait_for_events(Duration timeout) {
  // epoll_wait has a resolution of 1 ms, and epoll_pwait2 needs Linux 5.11.
  const bool is_limited = timeout != kNoTimeout;
  if (is_limited && timeout > Duration::zero() &&
      !wait_until_readable(descriptor_.get(), timeout)) {
    return {};
  }
  std::array<epoll_event, kMaxEventCount> events;
  const int result =
      epoll_wait(descriptor_.get(), events.data(), events.size(), is_limited ? 0 : -1);
  const auto event_count = static_cast<std::size_t>(std::max(result, 0));
  for (std::size_t index = 0; index < event_count; ++index) {
    tokens_[index] = events[index].data.u64;
  }
  return std::span{tokens_}.first(event_count);
}

}  // namespace mpdgram::io
