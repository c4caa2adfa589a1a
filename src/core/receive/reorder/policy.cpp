#include "core/receive/reorder/policy.h"

#include <algorithm>
#include <utility>

namespace mpdgram::reorder {
namespace {

/// Covers a late timer and the application's wake-up.
constexpr Duration kTimerMargin = 8ms;
/// For a datagram that arrives with little slack, the margin is a third of that, but at least this.
/// Otherwise it would discard a predecessor that another path delivers a moment later, and on time.
constexpr Duration kMinTimerMargin = 4ms;
/// The delivery gap still leaves this long for a slower path, including the margin.
constexpr Duration kMinWait = 28ms;
/// The longest wait for a missing datagram under ReorderKind::fixed_timeout.
constexpr Duration kFixedTimeout = 50ms;
/// Deliveries are a continuous stream once they have lasted this long without a pause as long.
constexpr Duration kContinuityInterval = kDefaultLifetime / 2;

}  // namespace

void StreamMeter::add_delivery(TimePoint now) {
  if (std::exchange(delivery_time_, now) < now - kContinuityInterval) {
    start_time_ = now;
  }
  is_continuous_ = now >= start_time_ + kContinuityInterval;
  waiting_sequence_ = 0;
}

void StreamMeter::add_arrival(TimePoint now, SequenceNumber sequence, Duration lifetime) {
  if (std::exchange(is_continuous_, false) && now < delivery_time_ + lifetime) {
    waiting_sequence_ = sequence;
    release_time_ = std::max(delivery_time_ + lifetime, now + kMinWait) - kTimerMargin;
  }
}

TimePoint Policy::get_release_time(TimePoint arrival_time, TimePoint deadline) const {
  const Duration margin = std::clamp((deadline - arrival_time) / 3, kMinTimerMargin, kTimerMargin);
  return std::min(arrival_time + max_wait, deadline - margin);
}

Policy get_policy(ReorderKind kind) {
  switch (kind) {
    case ReorderKind::fixed_timeout:
      // The reference MP-DCCP policy. It is not the default because it waits for datagrams that
      // are provably lost. Select it for comparisons; see journal/scheduling.md.
      return {.max_wait = kFixedTimeout};
    case ReorderKind::none:
      // Saves every wait, but drops each datagram that another one overtakes. For applications that
      // need only the latest value; see journal/scheduling.md.
      return {};
    case ReorderKind::deadline:
      break;
  }
  return {.max_wait = kMaxLifetime, .uses_path_hints = true};
}

}  // namespace mpdgram::reorder
