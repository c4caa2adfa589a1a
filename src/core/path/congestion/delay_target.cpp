#include "core/path/congestion/delay_target.h"

#include <cmath>

namespace mpdgram::congestion {
namespace {

constexpr Duration kTargetDelay = 11ms;
/// Congestion begins only here, because the delay of a radio link wanders by more than the target.
constexpr Duration kOnsetDelay = 28ms;
/// Heavy jitter raises the measured delay without any queue, so it raises the thresholds.
constexpr Duration kOrdinaryJitter = 3ms;
constexpr Duration kMaxJitterAllowance = 15ms;
/// The queue behind a keyframe is no congestion if it is gone within this time.
constexpr Duration kMaxBurstDuration = 300ms;
/// This far above the target, the window is set in one step instead of being steered.
constexpr Duration kOverloadExcess = 40ms;
/// Loss counts as congestion only together with this much queue delay.
constexpr Duration kMinQueueDelay = 12ms;

constexpr double kMinWindow = 0.5 * kSegmentSize;
/// The share of the queue delay's error that one round trip corrects. Twice as much oscillates.
constexpr double kDelayGain = 0.3;
/// See get_fairness_increase.
constexpr double kFairnessGain = 0.115;
constexpr double kMaxFairnessSegments = 16;
constexpr Duration kReferenceRtt = 100ms;
/// The relative increase per round trip once congestion has ended.
constexpr double kRecoveryGain = 1;
/// The multiplicative decrease after a congestive loss, as in CUBIC.
constexpr double kLossFactor = 0.7;
/// For how long the gateway may refine its estimate of a surge.
constexpr Duration kSurgeResponseTime = 100ms;

/// Shorter congestion may be a dip in a radio link's rate; see journal/small-bottlenecks.md.
constexpr Duration kMinContentionDuration = 2s;
/// In overload, a window keeps a segment per unit of weight above what fits. Those of contending
/// senders add up in one queue, so each keeps only this share.
constexpr double kContendedAllowanceShare = 0.5;
/// During congestion the window is limited to the recent peak of bytes in flight, times this
/// headroom while the queue is below the target, plus this many bytes per unit of weight.
constexpr double kCongestedHeadroom = 1.25;
constexpr double kAllowancePerWeight = 2 * kSegmentSize;
/// Lets a fast subflow take over the traffic of a second one at once.
constexpr double kUncongestedHeadroom = 2.5;
/// The multiple of the window that the priorities above `low` may use.
constexpr double kPriorityHeadroom = 1.8;

/// Returns the increase of `window` per round trip that makes rates converge to weighted shares,
/// whatever the `rtt` and the number of subflows. It shrinks with the window, because a constant
/// increase would lengthen the queue when hundreds of senders have a few segments each.
double get_fairness_increase(double window, Duration rtt, const Feedback& feedback) {
  // Two small windows admit more batches than one of their sum, so the power of `share` exceeds 1.
  const double share = feedback.traffic_share;
  const double unit = kSegmentSize * share * std::sqrt(share) *
                      std::clamp(divide_durations(rtt, kReferenceRtt), 0.5, 2.0);
  return kFairnessGain * feedback.weight *
         std::sqrt(std::min(window, kMaxFairnessSegments * unit) * unit);
}

}  // namespace

void DelayTarget::handle_data_sent(TimePoint now, std::size_t size,
                                   const estimation::Flight& flight) {
  recent_peak_.add_sample(now, static_cast<double>(flight.get_bytes()));
  sustained_peak_.add_sample(now, static_cast<double>(flight.get_bytes()));
  drain_.handle_data_sent(now);
  loss_limiter_.handle_data_sent(now, size);
}

void DelayTarget::handle_feedback(const Feedback& feedback) {
  const Duration jitter_allowance = get_jitter_allowance(feedback);
  if (feedback.latest_packet.send_time != kDistantPast) {
    if (step_detector_.detect_step(feedback, episode_.is_active(feedback.now))) {
      drain_.raise_floor(feedback.delay);
      episode_ = {};
      window_ = get_max_window(feedback);
    }
    queue_delay_ = drain_.measure_queue_delay(feedback) - jitter_allowance;
    discount_own_burst(feedback);
    adjust_to_delay(feedback);
  }
  if (queue_delay_ > kTargetDelay + kOverloadExcess) {
    loss_limiter_ = {};  // A queue this deep is the window's to control.
  }
  loss_limiter_.handle_feedback(feedback, feedback.queue_delay - jitter_allowance > kMinQueueDelay);
  if (queue_delay_ > kMinQueueDelay && feedback.latest_loss_send_time > reduction_time_) {
    reduction_time_ = feedback.now;
    episode_.handle_congestion(feedback.now);
    window_ = kLossFactor * std::min(window_, get_max_window(feedback));
  }
  window_ = std::max(std::min(window_, get_max_window(feedback)), kMinWindow);
}

void DelayTarget::handle_surge(TimePoint now, double fitting_share) {
  // Once the window is steered by delay, a rising queue is part of its normal movement.
  if (!episode_.is_active(now)) {
    episode_.handle_congestion(now);
    surge_time_ = now;
    surge_peak_ = recent_peak_.get_value();
  }
  if (now - surge_time_ < kSurgeResponseTime) {
    window_ = std::clamp(fitting_share * surge_peak_, kMinWindow, window_);
  }
}

Duration DelayTarget::get_jitter_allowance(const Feedback& feedback) const {
  // Other senders' bursts look like jitter. Allowing for them would lengthen the queue, so under
  // contention only the jitter that both directions show counts.
  const Duration jitter =
      is_contended(feedback) ? std::min(feedback.jitter, feedback.reverse_jitter) : feedback.jitter;
  return std::clamp(4 * (jitter - kOrdinaryJitter), Duration::zero(), kMaxJitterAllowance);
}

void DelayTarget::discount_own_burst(const Feedback& feedback) {
  if (queue_delay_ < kTargetDelay) {
    short_queue_time_ = feedback.now;
  } else if (!episode_.is_active(feedback.now) &&
             feedback.now - short_queue_time_ < kMaxBurstDuration) {
    queue_delay_ -= feedback.latest_packet.own_queue_delay;
  }
}

void DelayTarget::adjust_to_delay(const Feedback& feedback) {
  const Duration rtt = feedback.base_rtt + feedback.queue_delay;
  const Duration excess = queue_delay_ - kTargetDelay;
  const double error = divide_durations(-excess, rtt);
  // Samples count by the time that they cover and not by bytes. Otherwise a sender that refuses
  // datagrams while the queue is long would hardly notice the queue.
  const TimePoint send_time = feedback.latest_packet.send_time;
  const double round_trips =
      std::min(divide_durations(send_time - std::exchange(sample_time_, send_time), rtt), 1.0);
  if (queue_delay_ > (episode_.is_active(feedback.now) ? kTargetDelay : kOnsetDelay)) {
    episode_.handle_congestion(feedback.now);
  }
  if (excess > kOverloadExcess && feedback.acknowledged_bytes > 0) {
    const double allowance =
        kSegmentSize * feedback.weight * (is_contended(feedback) ? kContendedAllowanceShare : 1);
    window_ = std::min(window_, feedback.latest_packet.bytes_in_flight * (1 + error) + allowance);
  } else if (!drain_.is_refilling(send_time)) {
    const double gain = episode_.is_active(feedback.now) ? kDelayGain * error : kRecoveryGain;
    window_ += round_trips * (gain * window_ + get_fairness_increase(window_, rtt, feedback));
  }
}

bool DelayTarget::is_contended(const Feedback& feedback) const {
  return feedback.has_foreign_queue &&
         episode_.get_duration(feedback.now) >= kMinContentionDuration;
}

double DelayTarget::get_max_window(const Feedback& feedback) const {
  if (!episode_.is_active(feedback.now)) {
    return std::max(kOpenWindow, kUncongestedHeadroom * sustained_peak_.get_value());
  }
  return recent_peak_.get_value() * (queue_delay_ > kTargetDelay ? 1 : kCongestedHeadroom) +
         kAllowancePerWeight * feedback.weight;
}

double DelayTarget::get_admissible_bytes(TimePoint now, const estimation::Flight& flight,
                                         Priority priority) const {
  double limit = priority == Priority::low ? window_ : kPriorityHeadroom * window_;
  limit = priority == Priority::high ? limit + kSegmentSize : limit * drain_.get_window_share(now);
  return std::min(limit - static_cast<double>(flight.get_bytes(priority)),
                  loss_limiter_.get_admissible_bytes(now, priority));
}

double DelayTarget::get_allowed_rate(Duration rtt) const {
  return std::min(Controller::get_allowed_rate(rtt), loss_limiter_.get_rate_limit());
}

}  // namespace mpdgram::congestion
