#include "core/path/congestion/onset_detector.h"

#include <cmath>
#include <utility>

namespace mpdgram::congestion {
namespace {

/// A link counts as full, and a queue as shared, for this long after the latest sign of it.
constexpr Duration kHistoryDuration = 10s;
/// Below this RTT, deferral keeps the deadlines until it is clear whether a short buffer ends a
/// rise.
constexpr Duration kMaxSafeRtt = 95ms;
/// A steeper rise is mostly a stall, unless the traffic that has moved to the path explains it.
constexpr double kStallExcess = 2.7;
/// Frames that meet by chance cause a lower rise, which says nothing about the link.
constexpr Duration kMinSpike = 25ms;
/// A bottleneck without any queue for this long is not full.
constexpr Duration kQueueMemory = 3s;
/// After a pause of the first length a modem may have to request a grant. If it ever has to, it
/// does after the second.
constexpr Duration kMinGrantTimeout = 80ms;
constexpr Duration kMaxGrantTimeout = 130ms;

/// A queue of the subflow's own would have drained within a second, when its link was left idle.
bool has_lasting_queue(const estimation::PathModel& model) {
  return model.get_settled_delay() - model.get_base_delay() > kOnsetDelay / 2;
}

}  // namespace

void OnsetDetector::add_sample(const PathConditions& path, TimePoint send_time, Duration interval) {
  const estimation::PathModel& model = path.model;
  // The start of a connection's traffic is no failover.
  share_memory_ = std::min(path.send_rate > 0 ? share_memory_ + interval : 1ms, kMaxShareMemory);
  usual_share_ = std::lerp(usual_share_, std::max(path.traffic_share, 0.25),
                           std::min(divide_durations(interval, share_memory_), 1.0));
  has_failed_over_ = path.traffic_share > kHeadroom * usual_share_;
  is_urgent_ = has_failed_over_ || path.base_rtt + model.get_cross_queue_delay() > kMaxSafeRtt;
  steep_onset_.reset();
  if (model.is_link_full(path.now) && !has_lasting_queue(model)) {
    // The queue is the subflow's own, which the queue budgets bound.
    full_link_time_ = path.now;
    rise_ = {};
    standing_delay_ = std::min(standing_delay_, model.get_cross_queue_delay());
    return;
  }
  steep_ramp_.add_sample(send_time, model.get_cross_delay(), model.get_jitter());
  slow_ramp_.add_sample(send_time, model.get_cross_delay(), model.get_jitter());
  standing_delay_ = steep_ramp_.find_sample(kOnsetDelay).delay - model.get_base_delay();
  const Duration previous_height = std::exchange(rise_, steep_ramp_.measure_rise()).height;
  spike_time_ = previous_height > std::max(2 * rise_.height, kMinSpike) ? path.now : spike_time_;
  // A handover and a stall may coincide, but hardly within the second after a failover.
  if (!rise_.has_ended &&
      (has_failed_over_ ? rise_.sustained_height : rise_.smooth_height) >= kMinRise) {
    steep_onset_ = {
        rise_.slope,
        model.get_cross_queue_delay() + scale_duration(path.now - send_time, rise_.slope),
        rise_.slope < std::max(kStallExcess, kHeadroom * path.traffic_share / usual_share_ - 1)};
  }
  // Schedulers keep a shared queue short by using other paths, although its bottleneck is full. A
  // long queue is that of a loss-based flow, which yields. A delay with much jitter is a grant
  // cycle, which correlates with another one by chance.
  const Duration grant_delay = measure_grant_delay(model, send_time, interval);
  queue_time_ = standing_delay_ - grant_delay > kMinRise ? path.now : queue_time_;
  long_queue_time_ = standing_delay_ > kOnsetDelay / 2 ? path.now : long_queue_time_;
  jitter_time_ = model.get_jitter() > kMinQueueDelay ? path.now : jitter_time_;
  if (path.now - shared_queue_time_ < kHistoryDuration &&
      path.now - std::max(long_queue_time_, jitter_time_) > kHistoryDuration / 2 &&
      path.now - queue_time_ < kQueueMemory && path.weight == 1 && kHeadroom * usual_share_ < 1) {
    saturation_end_ = path.now + 1s;
  }
  usual_flight_ = usual_share_ * path.send_rate * to_seconds(path.base_rtt + kTargetDelay);
}

Duration OnsetDetector::measure_grant_delay(const estimation::PathModel& model, TimePoint send_time,
                                            Duration interval) {
  if (interval > kMaxGrantTimeout && interval < kHistoryDuration) {
    // A packet that gave no sample may have interrupted one of the pauses.
    const Duration delay = model.get_cross_queue_delay();
    grant_delay_.add_sample(send_time, std::max(delay, std::exchange(delay_after_pause_, delay)));
  }
  const Duration grant_delay = grant_delay_.get_value();
  grant_time_ = interval > kMinGrantTimeout ? send_time + grant_delay : grant_time_;
  return send_time < grant_time_ ? grant_delay : 0s;
}

void OnsetDetector::handle_shared_queue(TimePoint now) {
  shared_queue_time_ =
      now - std::exchange(report_time_, now) < kHistoryDuration ? now : shared_queue_time_;
}

std::optional<OnsetDetector::Onset> OnsetDetector::find_onset(const PathConditions& path) const {
  const Duration queue_delay = path.model.get_cross_queue_delay();
  if (path.now - full_link_time_ < 1s && has_lasting_queue(path.model)) {
    return Onset{0, queue_delay};  // The link only seemed to be full.
  }
  if (!is_urgent_ || full_link_time_ == path.now) {
    return std::nullopt;
  }
  if (has_failed_over_ && path.now < saturation_end_ && queue_delay > kTargetDelay) {
    return Onset{path.traffic_share / usual_share_ - 1, 0s, true};
  }
  // On a link that the subflow has filled before, a steep rise is mostly a dip of the link's rate.
  const bool is_certain =
      has_spare_capacity(path.now) && path.now - spike_time_ > (has_failed_over_ ? 1000ms : 2500ms);
  if (steep_onset_ && has_spare_capacity(path.now) &&
      steep_onset_->queue_delay + path.model.get_base_delay() - rise_.start_delay > kOnsetDelay) {
    return Onset{steep_onset_->excess, steep_onset_->queue_delay,
                 is_certain && steep_onset_->is_certain};
  }
  const auto rise = queue_delay > kOnsetDelay ? slow_ramp_.measure_rise() : DelayRamp::Rise{};
  if (!rise.has_ended && rise.smooth_height > 2 * kMinRise) {
    return Onset{rise.slope, queue_delay, is_certain};
  }
  return std::nullopt;
}

bool OnsetDetector::has_spare_capacity(TimePoint now) const {
  return now - full_link_time_ > kHistoryDuration;
}

std::optional<DelayRise> OnsetDetector::get_warning(TimePoint now) const {
  if (!has_spare_capacity(now)) {
    return std::nullopt;
  }
  return rise_.has_ended ? DelayRise{}
                         : DelayRise{std::max<Duration>(rise_.height, 0s),
                                     rise_.sustained_height > kMinRise, is_urgent_};
}

}  // namespace mpdgram::congestion
