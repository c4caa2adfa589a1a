#include "core/path/congestion/onset_detector.h"

namespace mpdgram::congestion {
namespace {

/// A rise counts if it keeps this height without its largest increments.
constexpr Duration kMinRise = 5ms;
/// A path counts as unstable, and its queue as shared, for this long.
constexpr Duration kHistoryDuration = 10s;
/// A subflow has taken over traffic if its share exceeds its usual one by this factor.
constexpr double kFailoverFactor = 1.4;
/// The most that the subflow's own queue raises the least delay of a second.
constexpr Duration kMaxOwnQueue = 50ms;
/// The scheduler already avoids a subflow with less of the traffic.
constexpr double kMinTrafficShare = 0.25;
/// See `is_urgent_`. Below this, a rise may still end in a short buffer, as a slow start's does.
constexpr Duration kMaxSafeRtt = 95ms;

}  // namespace

void OnsetDetector::add_sample(const PathConditions& path, TimePoint send_time) {
  const Duration interval = send_time - std::exchange(send_time_, send_time);
  usual_share_ += (path.traffic_share - usual_share_) * std::min(to_seconds(interval) / 2, 1.0);
  has_failed_over_ = path.traffic_share > kFailoverFactor * usual_share_;
  is_urgent_ = has_failed_over_ || path.base_rtt + path.model.get_cross_queue_delay() > kMaxSafeRtt;
  is_own_queue_ = path.model.is_link_full(path.now) &&
                  path.model.get_settled_delay() - path.model.get_base_delay() < kMaxOwnQueue;
  if (is_own_queue_) {
    // The queue is the subflow's own, which the queue budgets bound.
    full_link_time_ = path.now;
    rise_ = {};
    return;
  }
  // The first samples have not shown the jitter of a modem yet.
  sample_count_ = std::min(sample_count_ + 1, 16);
  const Duration jitter = std::max<Duration>(path.model.get_jitter(), (16 - sample_count_) * 1ms);
  steep_ramp_.add_sample(send_time, path.model.get_cross_delay(), jitter);
  slow_ramp_.add_sample(send_time, path.model.get_cross_delay(), jitter);
  standing_delay_ = steep_ramp_.get_min_delay(kOnsetDelay) - path.model.get_base_delay();
  rise_ = steep_ramp_.measure_rise();
  has_risen_ = has_risen_ || rise_.height > 2 * kMinRise;
  if (path.model.get_cross_queue_delay() < kMinQueueDelay && std::exchange(has_risen_, false)) {
    spike_time_ = path.now;
  }
  // The senders' schedulers keep a shared queue short by using other paths, so its bottleneck is
  // full. A long queue is that of a loss-based flow, which yields. A delay with much jitter is a
  // grant cycle, which correlates with another one by chance.
  long_queue_time_ = standing_delay_ > kTargetDelay * 3 / 2 ? path.now : long_queue_time_;
  if (path.now - shared_queue_time_ < kHistoryDuration &&
      path.now - long_queue_time_ > kHistoryDuration / 2 && path.model.get_jitter() < kMinRise &&
      path.weight == 1 && kFailoverFactor * usual_share_ < 1) {
    saturation_end_ = path.now + 1s;
  }
  usual_flight_ = usual_share_ * path.send_rate * to_seconds(path.base_rtt + kTargetDelay);
}

void OnsetDetector::handle_shared_queue(TimePoint now) {
  shared_queue_time_ =
      now - std::exchange(report_time_, now) < kHistoryDuration ? now : shared_queue_time_;
}

std::optional<OnsetDetector::Onset> OnsetDetector::find_steep_rise(
    const PathConditions& path) const {
  // A handover and a stall may coincide, but hardly within the second after a failover.
  const Duration growth = scale_duration(path.now - send_time_, rise_.slope);
  if (rise_.has_ended ||
      (has_failed_over_ ? rise_.sustained_height : rise_.smooth_height) < kMinRise) {
    return std::nullopt;
  }
  return Onset{rise_.slope, path.model.get_cross_queue_delay() + growth};
}

std::optional<OnsetDetector::Onset> OnsetDetector::find_onset(const PathConditions& path) const {
  if (path.traffic_share < kMinTrafficShare || is_own_queue_) {
    return std::nullopt;
  }
  // The link only seems full: a queue of its own would have drained when it was left idle.
  if (path.now - full_link_time_ < 1s &&
      path.model.get_settled_delay() - path.model.get_base_delay() >= kMaxOwnQueue) {
    return Onset{0, path.model.get_cross_queue_delay()};
  }
  if (has_failed_over_ && path.now < saturation_end_ &&
      path.model.get_cross_queue_delay() > kTargetDelay) {
    return Onset{path.traffic_share / std::max(usual_share_, kMinTrafficShare) - 1, 0s, true};
  }
  // On a link that the subflow has filled before, a steep rise is mostly a dip of the link's rate.
  const bool has_spare_capacity = path.now - full_link_time_ > kHistoryDuration &&
                                  path.send_rate < 0.8 * path.model.get_capacity(path.now);
  const auto is_certain = [&](const DelayRamp::Rise& rise) {
    return has_spare_capacity && path.now - spike_time_ > kHistoryDuration &&
           rise.start_delay - path.model.get_base_delay() < kMinQueueDelay;
  };
  if (const auto onset = find_steep_rise(path);
      onset && has_spare_capacity && is_urgent_ &&
      onset->queue_delay + path.model.get_base_delay() - rise_.start_delay > kOnsetDelay) {
    return Onset{onset->excess, onset->queue_delay, is_certain(rise_)};
  }
  if (const Duration queue_delay = path.model.get_cross_queue_delay();
      queue_delay > kOnsetDelay && is_urgent_) {
    if (const auto rise = slow_ramp_.measure_rise();
        !rise.has_ended && rise.smooth_height > 2 * kMinRise) {
      return Onset{rise.slope, queue_delay, is_certain(rise)};
    }
  }
  return std::nullopt;
}

std::optional<DelayRise> OnsetDetector::get_warning(TimePoint now) const {
  if (now - full_link_time_ < kHistoryDuration) {
    return std::nullopt;
  }
  return rise_.has_ended ? DelayRise{}
                         : DelayRise{std::max<Duration>(rise_.height, 0s),
                                     is_urgent_ && rise_.sustained_height > kMinRise};
}

}  // namespace mpdgram::congestion
