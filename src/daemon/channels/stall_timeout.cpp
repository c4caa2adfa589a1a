#include "daemon/channels/stall_timeout.h"

#include <algorithm>
#include <functional>

namespace mpdgram::daemon {
namespace {

constexpr std::uint64_t kMinReadCount = 8;
/// A wait is forgotten after both this time and this many reads.
constexpr Duration kWaitRetention = std::chrono::seconds{3};
constexpr std::uint64_t kRetentionReadCount = 16;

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
}

}  // namespace mpdgram::daemon
