#include "daemon/channels/stall_timeout.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace mpdgram::daemon {
namespace {

constexpr std::uint64_t kMinReadCount = 8;
/// A wait is forgotten after both this time and this many reads.
constexpr Duration kWaitRetention = std::chrono::seconds{3};
constexpr std::uint64_t kRetentionReadCount = 16;
/// An application that waits for its datagrams reads within this time, even on a busy host.
constexpr Duration kMaxPromptWait = std::chrono::milliseconds{10};

}  // namespace

void StallTimeoutEstimator::add_read(TimePoint now, Duration wait) {
  ++read_count_;
  std::erase_if(long_waits_, [&](const LongWait& entry) {
    return now > entry.time + kWaitRetention &&
           read_count_ > entry.read_index + kRetentionReadCount;
  });
  if (const Duration timeout = std::min(wait * 3 / 2, kMaxStallTimeout);
      timeout > kMinStallTimeout && wait < kMaxStallTimeout) {
    long_waits_.insert(
        std::ranges::lower_bound(long_waits_, timeout, std::greater{}, &LongWait::timeout),
        {timeout, now, read_count_});
  }
  timeout_ = read_count_ < kMinReadCount ? kInitialStallTimeout : kMinStallTimeout;
  // A single long wait is a stall, not the application's interval.
  if (long_waits_.size() > 1) {
    timeout_ = std::max(timeout_, long_waits_[1].timeout);
  }
  add_interval(now, wait);
}

/// With sparse traffic, the waits are only a part of the application's interval, of which the time
/// between two reads is an upper bound. Denser traffic corrects the bound within three reads.
void StallTimeoutEstimator::add_interval(TimePoint now, Duration wait) {
  const Duration interval = now - std::exchange(read_time_, now);
  interval_timeouts_[read_count_ % interval_timeouts_.size()] =
      read_count_ > 1 && wait > kMaxPromptWait ? std::min(interval * 3 / 2, kMaxStallTimeout)
                                               : Duration::zero();
  auto timeouts = interval_timeouts_;
  std::ranges::sort(timeouts, std::greater{});
  timeout_ = std::max(timeout_, timeouts[1]);
}

}  // namespace mpdgram::daemon
