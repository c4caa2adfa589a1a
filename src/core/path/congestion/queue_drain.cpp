#include "core/path/congestion/queue_drain.h"

#include <algorithm>

namespace mpdgram::congestion {
namespace {

/// The first drain comes soon, so that a step in the base delay costs little.
constexpr Duration kFirstDrainDelay = 600ms;
constexpr Duration kDrainInterval = 2s;
/// Long enough to overlap with the drains of senders that saw the shortest queue a little later.
constexpr Duration kDrainDuration = 220ms;
constexpr double kDrainWindowShare = 0.4;
/// A subflow is limited by its window for this long after a refusal.
constexpr Duration kWindowLimitedDuration = 300ms;
/// Delays this close to the least one count as equal to it.
constexpr Duration kDelayTolerance = 6ms;
/// The extra delay tolerated beside a loss-based flow: its limit, and its multiple of that queue.
constexpr Duration kMaxCompetitionDelay = 50ms;
constexpr int kCompetitionGain = 6;

}  // namespace

Duration QueueDrain::measure_queue_delay(const Feedback& feedback) {
  const TimePoint send_time = feedback.latest_packet.send_time;
  const Duration base_delay = feedback.delay - feedback.queue_delay;
  least_delay_ = std::clamp(least_delay_, base_delay, feedback.delay);
  floor_ = std::clamp(floor_, base_delay, feedback.delay);
  if (feedback.delay <= least_delay_ + kDelayTolerance) {
    least_delay_time_ = send_time;
  }
  if (is_awaiting_result_ && send_time >= drain_start_ + kDrainDuration) {
    is_awaiting_result_ = false;
    confirmed_floor_ = std::min(floor_, least_delay_);
    floor_ = least_delay_ > base_delay + kDelayTolerance ? least_delay_ : base_delay;
  }
  // A queue that two drains in a row did not empty belongs to a loss-based flow, which takes
  // any capacity that this sender releases. Tolerating more delay keeps a share of the link.
  const Duration foreign_delay = std::clamp(confirmed_floor_, base_delay, floor_) - base_delay;
  return feedback.delay - floor_ -
         std::clamp(kCompetitionGain * (foreign_delay - kDelayTolerance), Duration::zero(),
                    kMaxCompetitionDelay);
}

void QueueDrain::handle_data_sent(TimePoint now) {
  if (is_awaiting_result_ || now - refusal_time_ > kWindowLimitedDuration) {
    return;
  }
  const bool is_first = now - drain_start_ > 3 * kDrainInterval;
  if (now - least_delay_time_ >= (is_first ? kFirstDrainDelay : kDrainInterval)) {
    drain_start_ = now;
    least_delay_ = Duration::max();
    is_awaiting_result_ = true;
  }
}

void QueueDrain::handle_refusal(TimePoint now) {
  // The refusals that a drain causes must not call for the next drain.
  if (!is_refilling(now)) {
    refusal_time_ = now;
  }
}

bool QueueDrain::is_refilling(TimePoint time) const {
  return time >= drain_start_ && time - drain_start_ <= 2 * kDrainDuration;
}

double QueueDrain::get_window_share(TimePoint now) const {
  return now - drain_start_ < kDrainDuration ? kDrainWindowShare : 1;
}

}  // namespace mpdgram::congestion
