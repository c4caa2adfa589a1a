#include "core/path/congestion/onset_detector.h"

namespace mpdgram::congestion {
namespace {

/// A rise counts if it keeps this height without its largest increments.
constexpr Duration kMinRise = 5ms;
/// A path counts as unstable for this long, and its queue as shared for half as long.
constexpr Duration kHistoryDuration = 10s;
/// A subflow has taken over traffic if its share exceeds its usual one by this factor.
constexpr double kFailoverFactor = 1.4;
/// The most that the subflow's own queue raises the least delay of a second.
constexpr Duration kMaxOwnQueue = 50ms;
/// The scheduler already avoids a subflow with less of the traffic.
constexpr double kMinTrafficShare = 0.25;

}  // namespace

void OnsetDetector::add_sample(const PathConditions& path, TimePoint send_time) {
  const Duration interval = send_time - std::exchange(send_time_, send_time);
  usual_share_ += (path.traffic_share - usual_share_) * std::min(to_seconds(interval), 1.0);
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
}

void OnsetDetector::handle_shared_queue(TimePoint now) {
  shared_queue_time_ =
      now - std::exchange(report_time_, now) < kHistoryDuration ? now : shared_queue_time_;
}

std::optional<OnsetDetector::Onset> OnsetDetector::find_steep_rise(
    const PathConditions& path) const {
  // A handover and a stall may coincide, but hardly within the second after a failover.
  const bool has_failed_over = path.traffic_share > kFailoverFactor * usual_share_;
  const Duration growth = scale_duration(path.now - send_time_, rise_.slope);
  if (rise_.has_ended ||
      (has_failed_over ? rise_.sustained_height : rise_.smooth_height) < kMinRise) {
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
  // A queue that was shared and standing under a part of the traffic cannot take all of it. A
  // longer one is that of a loss-based flow, which yields. A delay with much jitter is a grant
  // cycle, which correlates with another one by chance.
  if (path.now - shared_queue_time_ < kHistoryDuration / 2 && path.weight == 1 &&
      path.model.get_jitter() < kMinRise &&
      std::max(path.model.get_mean_excess_delay(), standing_delay_ - kMinRise) < kOnsetDelay / 3 &&
      path.traffic_share > std::max(1 - kMinTrafficShare, kFailoverFactor * usual_share_)) {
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
      onset && has_spare_capacity &&
      onset->queue_delay + path.model.get_base_delay() - rise_.start_delay > kOnsetDelay) {
    return Onset{onset->excess, onset->queue_delay, is_certain(rise_)};
  }
  if (const Duration queue_delay = path.model.get_cross_queue_delay(); queue_delay > kOnsetDelay) {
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
  return rise_.has_ended
             ? DelayRise{}
             : DelayRise{std::max<Duration>(rise_.height, 0s), rise_.sustained_height > kMinRise};
}

}  // namespace mpdgram::congestion
