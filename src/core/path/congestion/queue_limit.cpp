#include "core/path/congestion/queue_limit.h"

#include <array>
#include <cassert>
#include <cmath>

namespace mpdgram::congestion {
namespace {

using enum QueueLimit::State;

/// A reduction sets the limit to this share of the rate that got through.
constexpr double kReductionFactor = 0.88;
/// The growth of a connection's limits, in bytes per second per second and unit of weight.
constexpr double kAdditiveIncrease = 36'000;
/// A weight adds at most this share of the limit per second. Faster growth would overshoot the
/// deadline within a round trip wherever no sender with a lower weight yields.
constexpr double kMaxWeightedGrowth = 0.6;
/// The greatest weight tolerates this much more queue, so that the lower ones yield first.
constexpr Duration kMaxWeightAllowance = kTargetDelay / 2;
/// Above this round trip, a weight gives no limit above the rate in use.
constexpr Duration kMaxHeadroomRtt = 130ms;
/// A limit in use grows by this share per second once the queue has been empty for 1 s, and with
/// the square of that time. So it passes a nearby capacity slowly, and reaches a distant one soon.
constexpr double kProbingGrowth = 5;
/// A bottleneck that transmits batches this much faster than behind its latest queue has recovered.
/// Other senders' packets stretch a batch, so the factor is less for a link without any.
constexpr double kRecoveredRateFactor = 2;
constexpr double kRecoveredOwnLinkRateFactor = 1.3;
/// The measured send rate lags behind a recovery probe by up to this factor.
constexpr double kMaxProbeRateRatio = 6;
/// A limit expires after this time without a reduction.
constexpr Duration kLimitDuration = 4500ms;
/// The durations of `recovering` after a `congested` and a `tentative` limit.
constexpr Duration kRecoveryDuration = 2250ms;
constexpr Duration kTentativeRecoveryDuration = 400ms;
/// Senders at one bottleneck notice its overload within this time of each other.
constexpr Duration kSettlingTime = 150ms;
/// A drain withholds a little more than the queue, so that the base delay becomes visible.
constexpr double kDrainFactor = 1.2;
constexpr Duration kMaxDrainDuration = 400ms;
/// Cycles that end in loss instead of delay are rarer by this factor.
constexpr double kLossSlowdown = 3;
/// Overload is announced from this confidence, which saturates at three times this, and for this
/// long after the latest queue.
constexpr int kCertainConfidence = 2;
constexpr Duration kAnnouncementDuration = 1500ms;
/// Senders that yield bring their queue below the target sooner. The second period suffices after
/// the last attempt of a limit.
constexpr Duration kMinIneffectivePeriod = 2s;
constexpr Duration kMinAbandonedPeriod = 1500ms;
/// A buffer for two or three frames overflows whenever as many senders transmit one at once. So
/// a batch leaves for it at this multiple of the limit, and at least at the second rate.
constexpr double kBurstRateFactor = 3;
constexpr double kMinBurstRate = 260e3;
/// By priority: the packets in flight beyond the bound.
constexpr std::array<double, kPriorityCount> kExtraFlightSegments{6, 5, 2};

/// A greater weight starts further above the rate in use, so that the other senders yield first.
double compute_weighted_rate(const PathConditions& path) {
  return path.send_rate * path.traffic_share * std::sqrt(path.weight);
}

double compute_reduced_rate(double overload_rate, double excess) {
  return std::max(kReductionFactor * overload_rate / (1 + excess), kMinRate);
}

/// At an onset, deferral and the bound on the bytes in flight already drain the first part.
Duration compute_onset_drain(Duration queue_delay) {
  return std::max(queue_delay - 2 * kTargetDelay, kTargetDelay);
}

}  // namespace

void QueueLimit::handle_packet_sent(const estimation::SentPacket& packet,
                                    const estimation::SentPackets& packets) {
  const TimePoint now = packet.send_time;
  if (!is_active(now)) {
    return;
  }
  pacer_.handle_packet_sent(now, from_seconds(packet.size / get_rate(now)), packet.priority);
  if (target_delay_ < kTargetDelay && packet.priority != Priority::high &&
      mechanisms_.is_enabled(Mechanism::packet_spacer)) {
    spacing_end_ =
        now + from_seconds(packet.size / std::max(kBurstRateFactor * rate_, kMinBurstRate));
  }
  if (packet.priority == Priority::low) {
    low_priority_time_ = now;
    low_priority_flight_ = static_cast<double>(packets.get_bytes_in_flight());
  }
}

void QueueLimit::handle_delay(const PathConditions& path, TimePoint send_time) {
  const Duration interval = send_time - std::exchange(sample_time_, send_time);
  if (path.weight > std::exchange(weight_, path.weight) && is_active(path.now)) {
    end_limit(path.now);  // The next limit starts with the new weight's headroom.
  }
  onset_.add_sample(path, send_time, interval);
  if (mechanisms_.is_enabled(Mechanism::jitter_allowance)) {
    jitter_allowance_.add_sample(path, interval);
  }
  response_.peak_standing_delay =
      std::max(response_.peak_standing_delay, onset_.get_standing_delay());
  if (mechanisms_.is_enabled(Mechanism::competition_detector) &&
      control_competition(path, send_time, interval)) {
    return;
  }
  if (!is_active(path.now)) {
    detect_onset(path, send_time);
  } else if (send_time >= reduction_.time) {
    control_queue(path, send_time, interval);
  } else if (const auto& onset = onset_.get_steep_onset()) {
    // The packets in flight at a reduction show the onset better than its first sign did.
    rate_ = std::min(rate_, compute_reduced_rate(reduction_.overload_rate, onset->excess));
    const Duration prevented_growth = scale_duration(path.now - reduction_.time, onset->excess);
    drain_queue(path, compute_onset_drain(onset->queue_delay - prevented_growth));
  }
}

void QueueLimit::detect_onset(const PathConditions& path, TimePoint send_time) {
  if (const auto onset = onset_.find_onset(path);
      onset && send_time > reduction_.time && mechanisms_.is_enabled(Mechanism::delay_limit)) {
    const bool is_recurrence = get_state(path.now) == recovering;
    reduce_rate(path, onset->is_certain || is_recurrence ? congested : tentative, onset->excess,
                compute_onset_drain(onset->queue_delay));
    response_.losses_until_tentative = is_recurrence || onset_.has_failed_over() ? 0 : 2;
  }
}

bool QueueLimit::control_competition(const PathConditions& path, TimePoint send_time,
                                     Duration interval) {
  const bool is_congested = get_state(path.now) == congested;
  if (competition_.add_sample(
          path, is_congested && path.now < reduction_.drain_end + 2 * kSettlingTime)) {
    reduce_rate(path, congested, kUnknownExcess, path.model.get_cross_queue_delay());
    return true;
  }
  if (is_congested && !response_.is_effective &&
      (confidence_ == 0 || reduction_.follows_ineffective) &&
      competition_.start_competition(path.now, kMinIneffectivePeriod)) {
    // The limit grows as it does without a queue. To end it would flood a slow bottleneck.
    response_.queue_time = send_time - 2 * kSettlingTime;
    reduction_.slowdown = 1;
  }
  if (!competition_.is_competing(path.now)) {
    return false;
  }
  if (is_active(path.now) && send_time >= reduction_.time) {
    recovery_prober_.reset_probe(send_time);
    response_.queue_time = reduction_.is_for_loss ? send_time : response_.queue_time;
    raise_rate(path, send_time, interval);
  }
  return true;
}

void QueueLimit::control_queue(const PathConditions& path, TimePoint send_time, Duration interval) {
  const Duration queue_delay = path.model.get_cross_queue_delay();
  const Duration allowance =
      jitter_allowance_.get_value(path.now) +
      scale_duration(kMaxWeightAllowance, (path.weight - 1) / (kMaxWeight - 1));
  const Duration standing_delay = onset_.get_standing_delay() - allowance;
  if (!response_.is_effective && has_queue_shortened(path)) {
    response_.is_effective = true;
    confidence_ = std::min(confidence_ + 1, 3 * kCertainConfidence);
  }
  if (standing_delay > kMinQueueDelay) {
    response_.queue_time = send_time;
    queued_link_rate_ = path.model.get_capacity(path.now);
  }
  if (!is_buffer_short() && mechanisms_.is_enabled(Mechanism::recovery_prober)) {
    recovery_prober_.add_sample(path, send_time, interval,
                                is_limit_in_use(path, kMaxProbeRateRatio));
  }
  const auto& onset = onset_.get_steep_onset();
  if (has_overload_ended(path, send_time)) {
    end_limit(path.now);
  } else if (onset && onset->queue_delay > kOnsetDelay &&
             onset_.get_rise_start() > reduction_.time) {
    reduce_rate(path, congested, onset->excess, compute_onset_drain(onset->queue_delay));
  } else if (send_time < reduction_.drain_end + kSettlingTime ||
             standing_delay <=
                 (queue_delay - allowance > 2 * kTargetDelay ? kMinQueueDelay : target_delay_)) {
    raise_rate(path, send_time, interval);
  } else if (response_.is_effective || queue_delay <= kTargetDelay || queue_delay >= kOnsetDelay) {
    // Equal reductions keep the shares equal, so only a long queue causes a greater one.
    const double excess = divide_durations(queue_delay - kOnsetDelay, kSettlingTime + kOnsetDelay);
    reduce_rate(path, congested, std::max(excess, 0.0), queue_delay + kMinQueueDelay);
  } else if (confidence_ > 0) {
    // The last attempt is a reduction by so much that overload cannot outlast it.
    confidence_ = std::max(confidence_ - 2, 0);
    reduce_rate(path, congested, confidence_ == 0 ? 0.5 : 0, queue_delay);
  } else {
    // The delay is a longer route, or the queue of a flow that takes whatever this one releases.
    end_limit(path.now);
    if (mechanisms_.is_enabled(Mechanism::competition_detector)) {
      competition_.start_competition(path.now, kMinAbandonedPeriod);
    }
  }
}

bool QueueLimit::has_queue_shortened(const PathConditions& path) const {
  // Where most of the traffic does not yield, as after a surge of takeovers, the queue falls by
  // only a little. That must neither end a limit nor use up a weight's headroom.
  const Duration peak = response_.peak_standing_delay;
  const bool accepts_small_fall = confidence_ == 0 || path.weight > 1;
  return onset_.get_standing_delay() <
         std::max<Duration>(peak * 7 / 10, accepts_small_fall ? peak - kMinRise : 0s);
}

bool QueueLimit::has_overload_ended(const PathConditions& path, TimePoint send_time) const {
  const Duration queue_delay = path.model.get_cross_queue_delay();
  const double rate_factor =
      onset_.has_spare_capacity(path.now) ? kRecoveredRateFactor : kRecoveredOwnLinkRateFactor;
  return (state_ == tentative && queue_delay < kTargetDelay) ||
         recovery_prober_.has_succeeded(send_time) ||
         (queue_delay < kMinQueueDelay / 2 && send_time > reduction_.drain_end &&
          path.model.get_capacity(path.now) > rate_factor * queued_link_rate_);
}

bool QueueLimit::is_limit_in_use(const PathConditions& path, double max_ratio) const {
  // The measured send rate lags far behind a growing limit, so the pacer shows its use.
  return get_rate(path.now) < max_ratio * compute_weighted_rate(path) &&
         pacer_.get_transmit_time(Priority::low) > path.now - 10ms;
}

void QueueLimit::raise_rate(const PathConditions& path, TimePoint send_time, Duration interval) {
  if (path.now < reduction_.drain_end && onset_.get_standing_delay() < kMinQueueDelay) {
    reduction_.drain_end = path.now;  // Nothing is left to drain.
    pacer_.cancel_deferral();
    recovery_prober_.reset_probe(path.now);
  }
  const Duration empty_time =
      scale_duration(send_time - response_.queue_time, 1 / reduction_.slowdown) -
      200ms * std::max(confidence_ - kCertainConfidence, 0);
  const bool is_probing =
      empty_time > 0s && is_limit_in_use(path, 2 * recovery_prober_.get_factor());
  // Growth during the drain would undo a reduction at a low rate.
  interval =
      std::clamp<Duration>(send_time - reduction_.drain_end - kSettlingTime / 3, 0s, interval);
  const double increase = kAdditiveIncrease / path.limited_path_count;
  rate_ += to_seconds(interval) / reduction_.slowdown *
           std::max(std::min(path.weight * increase, increase + kMaxWeightedGrowth * rate_),
                    is_probing ? kProbingGrowth * std::pow(to_seconds(empty_time), 2) * rate_ : 0);
}

void QueueLimit::reduce_rate(const PathConditions& path, State state, double excess,
                             Duration queue_delay) {
  assert(excess >= 0 && (state == tentative || state == congested));
  const TimePoint now = path.now;
  if (get_state(now) == unlimited) {
    competition_.defer_start(now);
    recovery_prober_ = {};
  }
  double overload_rate = compute_weighted_rate(path);
  if (is_active(now)) {
    reduce_headroom(path);
    // A limit far above the rate in use would take many reductions to matter.
    overload_rate = std::clamp(overload_rate * kHeadroom,
                               0.8 * std::min(rate_, reduction_.overload_rate), rate_);
  } else {
    target_delay_ = kTargetDelay;
    confidence_ = 1;
    pacer_ = {};
  }
  rate_ = compute_reduced_rate(overload_rate, excess);
  reduction_ = {.time = now,
                .drain_end = now,
                .overload_rate = overload_rate,
                .slowdown = target_delay_ < kTargetDelay ? kLossSlowdown : 1,
                .flight_time = path.base_rtt + kTargetDelay,
                .follows_ineffective = get_state(now) == congested && !response_.is_effective};
  response_ = {.peak_standing_delay = onset_.get_standing_delay(), .queue_time = now};
  state_ = state;
  state_expiry_ = now + scale_duration(kLimitDuration, reduction_.slowdown);
  drain_queue(path, queue_delay);
}

void QueueLimit::drain_queue(const PathConditions& path, Duration queue_delay) {
  const TimePoint end = std::max(
      reduction_.drain_end,
      reduction_.time + std::min(scale_duration(queue_delay, kDrainFactor), kMaxDrainDuration));
  const Duration duration = end - std::exchange(reduction_.drain_end, end);
  recovery_prober_.reset_probe(end);
  // A connection that stays far below its limit has no part in the queue.
  if (rate_ < kHeadroom * path.send_rate && duration > 0s) {
    pacer_.defer_traffic(path.now, duration);
  }
}

void QueueLimit::reduce_headroom(const PathConditions& path) {
  // While the deadlines hold, the other senders get a few more reductions in which to yield.
  const bool is_late = path.base_rtt + onset_.get_standing_delay() > kMaxHeadroomRtt;
  if (path.weight > 1 && onset_.get_standing_delay() > kOnsetDelay &&
      (is_late || !response_.is_effective)) {
    const double rate =
        std::max({path.send_rate * path.traffic_share, kMinRate, is_late ? 0 : rate_ / 2});
    if (kHeadroom * rate < rate_) {
      competition_.defer_start(path.now);
    }
    rate_ = std::min(rate_, rate);
  }
}

void QueueLimit::reduce_for_loss(const PathConditions& path, double loss_ratio,
                                 const LossTrend::Conditions& conditions, double hidden_excess) {
  reduce_rate(path, congested, hidden_excess + loss_ratio / (1 - loss_ratio), path.rtt);
  reduction_.is_for_loss = true;
  if (conditions.has_queue) {
    // The queue must stay within a buffer that is shorter than the target.
    target_delay_ = std::clamp(onset_.get_standing_delay() / 2, kMinQueueDelay, kTargetDelay);
  }
  // A limit that has grown a little too far causes no severe loss. That is an outage.
  const bool is_overshoot = conditions.is_limited && loss_ratio < kSevereLossRatio;
  reduction_.slowdown = is_overshoot || conditions.has_queue ? kLossSlowdown : 1;
  state_expiry_ = path.now + scale_duration(kLimitDuration, reduction_.slowdown);
}

void QueueLimit::handle_overflow(const PathConditions& path, TimePoint send_time) {
  if (get_state(path.now) == congested && send_time < reduction_.drain_end &&
      path.model.get_cross_queue_delay() < 2 * kOnsetDelay &&
      --response_.losses_until_tentative == 0) {
    state_ = tentative;  // The overflow makes a loss-based flow halve its rate.
  }
}

void QueueLimit::handle_shared_queue(const PathConditions& path, bool is_overloaded) {
  onset_.handle_shared_queue(path.now);
  // Other senders still announce an overload whose end this one has just found.
  const bool is_outdated =
      get_state(path.now) == recovering && onset_.get_standing_delay() < kMinQueueDelay;
  if (is_overloaded && !is_outdated && !is_active(path.now) &&
      !competition_.is_competing(path.now)) {
    reduce_rate(path, congested, 0, 0s);
  }
}

void QueueLimit::inherit_rate(const PathConditions& path, double rate) {
  reduce_rate(path, congested, 0, 0s);
  rate_ = reduction_.overload_rate = std::max(rate, kMinRate);
  weight_ = path.weight;
}

void QueueLimit::end_limit(TimePoint now) {
  state_expiry_ = now + (state_ == congested ? kRecoveryDuration : kTentativeRecoveryDuration);
  state_ = recovering;
}

void QueueLimit::remove_limit(TimePoint time) {
  state_ = unlimited;
  reduction_ = {.time = time};
  response_ = {};
}

bool QueueLimit::has_queue(const PathConditions& path) const {
  return std::max(onset_.get_standing_delay(), path.model.get_cross_queue_delay() - kTargetDelay) >
         kMinQueueDelay + path.model.get_jitter() + jitter_allowance_.get_value(path.now);
}

bool QueueLimit::is_overloaded(TimePoint now) const {
  return get_state(now) == congested && confidence_ >= kCertainConfidence &&
         !competition_.is_competing(now) && now - response_.queue_time < kAnnouncementDuration;
}

SendLimit QueueLimit::get_limit(TimePoint now, Priority priority,
                                const estimation::SentPackets& packets) const {
  const bool is_competing = competition_.is_competing(now);
  SendLimit limit{.rise = is_competing ? std::nullopt : onset_.get_warning(now)};
  double max_flight = onset_.get_max_flight(now);
  if (is_active(now)) {
    limit.spacing_wait = priority == Priority::high ? 0s : std::max(spacing_end_, now) - now;
    limit.credit = get_rate(now) * to_seconds(pacer_.get_admissible_cost(now, priority));
    double flight =
        get_rate(now) * to_seconds(std::max<Duration>(reduction_.flight_time,
                                                      is_competing ? kDefaultLifetime : 0s));
    // A batch of `low` may overdraw the bound, and must leave the higher priorities their room.
    // More bytes in flight would make control late behind a long queue, and overflow a short one.
    if (priority != Priority::low && now - low_priority_time_ < kSettlingTime &&
        response_.peak_standing_delay < kOnsetDelay && !is_buffer_short()) {
      flight = std::max(flight, low_priority_flight_ - kExtraFlightSegments.back() * kSegmentSize);
    }
    max_flight = std::min(max_flight, flight);
    if (now < reduction_.drain_end && limit.credit < 0) {
      limit.rise = {kOnsetDelay, true, true};  // Deferred batches are the first part of the drain.
    } else if (now < reduction_.drain_end + kSettlingTime) {
      limit.rise.reset();
    }
  }
  const double room = max_flight +
                      kExtraFlightSegments[static_cast<std::size_t>(priority)] * kSegmentSize -
                      static_cast<double>(packets.get_bytes_in_flight());
  limit.credit = room < 0 ? std::min(limit.credit, room) : limit.credit;
  return limit;
}

}  // namespace mpdgram::congestion
