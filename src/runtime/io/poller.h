#pragma once

#include <poll.h>

#include <array>
#include <cstdint>
#include <span>

#include "mpdgram/clock.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::io {

/// The timeout of a wait without a time limit.
inline constexpr Duration kNoTimeout = Duration::max();

/// Returns the timeout of a wait from `now` until `expiry`, which may be past or kNever.
[[nodiscard]] constexpr Duration get_timeout(TimePoint now, TimePoint expiry) {
  if (expiry == kNever) {
    return kNoTimeout;
  }
  return expiry > now ? expiry - now : Duration::zero();
}

/// Returns true if `descriptor` becomes readable within `timeout`.
bool wait_until_readable(int descriptor, Duration timeout);
/// The same for any of `requests`, whose `revents` it sets.
bool wait_until_readable(std::span<pollfd> requests, Duration timeout);

/// Removes a descriptor from its Poller on destruction, which must precede that of both. Closing a
/// descriptor does not remove it while anything else refers to its file, such as a reader of /proc.
class PollerRegistration {
 public:
  PollerRegistration() = default;
  PollerRegistration(PollerRegistration&& other) noexcept
      : poller_(std::exchange(other.poller_, -1)), descriptor_(other.descriptor_) {}
  PollerRegistration& operator=(PollerRegistration&& other) noexcept {
    std::swap(poller_, other.poller_);
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~PollerRegistration();

 private:
  friend class Poller;
  PollerRegistration(int poller, int descriptor) : poller_(poller), descriptor_(descriptor) {}

  int poller_ = -1;
  int descriptor_ = -1;
};

/// A level-triggered epoll instance that reports readable descriptors.
class Poller {
 public:
  static constexpr std::size_t kMaxEventCount = 64;

  [[nodiscard]] static Result<Poller> open();

  /// The descriptor is readable while any added descriptor is.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  /// If `reports_writable`, `descriptor` also counts as readable while it is writable.
  [[nodiscard]] Result<void> add_descriptor(int descriptor, std::uint64_t token,
                                            bool reports_writable = false);
  void remove_descriptor(int descriptor);
  /// Like add_descriptor, for a descriptor that is closed while the poller is still in use.
  [[nodiscard]] Result<PollerRegistration> register_descriptor(int descriptor, std::uint64_t token);

  /// Returns the tokens of readable descriptors, valid until the next call. The result is empty
  /// after `timeout` or a signal.
  [[nodiscard]] std::span<const std::uint64_t> wait_for_events(Duration timeout);

 private:
  explicit Poller(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  FileDescriptor descriptor_;
  std::array<std::uint64_t, kMaxEventCount> tokens_{};
};

}  // namespace mpdgram::io
