#include "core/feedback/arrival_predictor.h"

#include <algorithm>
#include <span>
#include <utility>

namespace mpdgram::feedback {
namespace {

/// A datagram that is sent this soon after the first one of a burst belongs to that burst.
constexpr Duration kMaxBurstDuration = 10ms;
/// With a shorter interval, the report of the next burst reveals a loss as soon.
constexpr Duration kMinInterval = 45ms;
/// Bursts are periodic if consecutive intervals differ by at most this share.
constexpr double kIntervalTolerance = 0.2;
/// Exceeds the margin after which the sender's LossMonitor takes a packet to be overdue.
constexpr Duration kOverdueMargin = 20ms;

}  // namespace

void ArrivalPredictor::add_arrival(TimePoint now, estimation::PeerTime send_time) {
  if (send_time < burst_time_ + kMaxBurstDuration) {
    return;
  }
  const Duration previous_interval =
      std::exchange(interval_, send_time - std::exchange(burst_time_, send_time));
  delays_[burst_count_++ % delays_.size()] = now - estimation::to_local_time(send_time, 0s);
  overdue_time_ = kNever;
  if (interval_ >= kMinInterval && std::chrono::abs(interval_ - previous_interval) <=
                                       scale_duration(interval_, kIntervalTolerance)) {
    const Duration max_delay =
        std::ranges::max(std::span{delays_}.first(std::min(burst_count_, delays_.size())));
    overdue_time_ = estimation::to_local_time(send_time, max_delay) +
                    std::max(interval_, previous_interval) + kOverdueMargin;
  }
}

bool ArrivalPredictor::poll_overdue(TimePoint now) {
  if (now < overdue_time_) {
    return false;
  }
  overdue_time_ = kNever;
  return true;
}

}  // namespace mpdgram::feedback
