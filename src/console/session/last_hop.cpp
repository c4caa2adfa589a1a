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
constexpr Duration kMinQueueGrowth = 3ms;
constexpr Duration kLongQueueDelay = 100ms;
/// Leaves room for keyframes, and drains the queue.
constexpr double kPublishedShare = 0.8;
// The estimate grows per interval: slowly near the measured capacity, and then fast.
constexpr double kSlowGrowthFactor = 1.02;
constexpr double kFastGrowthFactor = 1.1;
constexpr Duration kSlowGrowthDuration = 3s;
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
  const Duration previous_rtt = interval_rtts_.empty() ? interval.min_rtt : interval_rtts_.back();
  interval_rtts_.push_back(interval.min_rtt);
  if (interval_rtts_.size() > kRttIntervalCount) {
    interval_rtts_.pop_front();
  }
  const Duration queue_delay = interval.min_rtt - get_min_rtt();
  const Duration previous_queue_delay = previous_rtt - get_min_rtt();
  if (queue_delay < kStandingQueueDelay) {
    if (capacity_) {
      *capacity_ *=
          now - congestion_time_ < kSlowGrowthDuration ? kSlowGrowthFactor : kFastGrowthFactor;
      capacity_ = *capacity_ < kMaxCapacity ? capacity_ : std::nullopt;
    }
  } else if (previous_queue_delay >= kStandingQueueDelay &&
             queue_delay > std::min(previous_queue_delay + kMinQueueGrowth, kLongQueueDelay)) {
    // The hop was busy for the whole interval.
    capacity_ = std::max(kMinCapacity, static_cast<double>(interval.acknowledged_bytes) /
                                           to_seconds(now - interval.start_time));
    congestion_time_ = now;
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
