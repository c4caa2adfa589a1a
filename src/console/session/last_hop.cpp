#include "console/session/last_hop.h"

#include <algorithm>
#include <utility>

namespace mpdgram::console {
namespace {

constexpr Duration kIntervalDuration = 150ms;
/// About 5 s, after which a longer route counts as the base delay.
constexpr std::size_t kRttIntervalCount = 32;
/// A queue stands if it delays every message of an interval by this much.
constexpr Duration kStandingQueueDelay = 15ms;
/// A standing queue that grows by less, and is shorter than kLongQueueDelay, may be a longer route.
constexpr Duration kMinQueueGrowth = 5ms;
constexpr Duration kLongQueueDelay = 100ms;
/// Of the measured rate. The rest drains the queue.
constexpr double kUsableShare = 0.9;
/// Of the capacity. The rest is for keyframes.
constexpr double kPublishedShare = 0.85;
// The estimate grows per interval: slowly near the measured capacity, and then fast.
constexpr double kSlowGrowthFactor = 1.02;
constexpr double kFastGrowthFactor = 1.1;
constexpr double kSlowGrowthRange = 1.5;
// In bytes per second. A greater estimate limits nothing.
constexpr double kMinCapacity = 25e3;
constexpr double kMaxCapacity = 125e6;

}  // namespace

void LastHop::record_message(TimePoint now, std::size_t size) {
  messages_.push_back({now, size});
  unacknowledged_bytes_ += size;
}

bool LastHop::handle_acknowledgement(TimePoint now) {
  if (messages_.empty()) {
    return false;
  }
  const auto [send_time, size] = messages_.front();
  messages_.pop_front();
  unacknowledged_bytes_ -= size;
  interval_.acknowledged_bytes += size;
  interval_.min_rtt = std::min(interval_.min_rtt, now - send_time);
  if (now - interval_.start_time >= kIntervalDuration) {
    finish_interval(now);
  }
  return true;
}

void LastHop::finish_interval(TimePoint now) {
  const Interval interval = std::exchange(interval_, {now});
  interval_rtts_.push_back(interval.min_rtt);
  if (interval_rtts_.size() > kRttIntervalCount) {
    interval_rtts_.pop_front();
  }
  const Duration queue_delay = interval.min_rtt - get_min_rtt();
  if (queue_delay < kStandingQueueDelay) {
    standing_delay_.reset();
    if (capacity_) {
      *capacity_ *= *capacity_ < slow_growth_end_ ? kSlowGrowthFactor : kFastGrowthFactor;
      capacity_ = *capacity_ < kMaxCapacity ? capacity_ : std::nullopt;
    }
    return;
  }
  const std::optional<Duration> earlier_delay = standing_delay_;
  standing_delay_ = std::min(queue_delay, earlier_delay.value_or(queue_delay));
  if (earlier_delay && queue_delay > std::min(*earlier_delay + kMinQueueGrowth, kLongQueueDelay)) {
    // The hop was busy for the whole interval.
    standing_delay_ = queue_delay;
    capacity_ =
        std::max(kMinCapacity, kUsableShare * static_cast<double>(interval.acknowledged_bytes) /
                                   to_seconds(now - interval.start_time));
    slow_growth_end_ = kSlowGrowthRange * *capacity_;
    busy_end_time_ =
        now + from_seconds(static_cast<double>(unacknowledged_bytes_) / *capacity_) - get_min_rtt();
  }
}

bool LastHop::admit_bytes(TimePoint now, std::size_t size, Duration max_delay) {
  if (!has_credit(now)) {
    return false;
  }
  if (!capacity_) {
    return true;
  }
  const TimePoint end_time =
      std::max(busy_end_time_, now) + from_seconds(static_cast<double>(size) / *capacity_);
  if (end_time - now > max_delay) {
    return false;
  }
  busy_end_time_ = end_time;
  return true;
}

Duration LastHop::get_min_rtt() const {
  return interval_rtts_.empty() ? Duration{} : std::ranges::min(interval_rtts_);
}

std::uint64_t LastHop::get_rate_limit() const {
  return static_cast<std::uint64_t>(8 * kPublishedShare * capacity_.value_or(0));
}

}  // namespace mpdgram::console
