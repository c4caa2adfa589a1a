#include "core/gateway/load/load_controller.h"

#include <algorithm>
#include <cmath>

#include "base/duration_math.h"

namespace mpdgram::load {
namespace {

constexpr Duration kRateTimeConstant = std::chrono::milliseconds{300};
/// A peer that uses this much of its limit is assumed to have more to send.
constexpr double kThrottledRatio = 0.5;
/// A peer needs about this long to learn a higher limit and to use it. In that time, a share grows
/// by at most the factor that would saturate the worker.
constexpr Duration kResponseTime = std::chrono::milliseconds{250};
/// The bounds of that factor. An application that polls has full utilization without any load, so
/// a queue below kIdleQueueDelay allows kIdleGrowth.
constexpr double kMinGrowth = 1.1;
constexpr double kIdleGrowth = 1.4;
constexpr double kMaxGrowth = 4;
constexpr Duration kIdleQueueDelay = std::chrono::milliseconds{1};
/// A smaller share grows as if it had this value.
constexpr double kMinGrowingShare = 5;
/// A share ends at this multiple of every rate.
constexpr double kReleaseRatio = 4;
constexpr double kIdleShare = 50;
/// The load is briefly low when an overload ends, until the remaining peers use their new limits.
constexpr Duration kReleaseDelay = std::chrono::seconds{1};
/// Below this share of the capacity with thinned feedback, the worker can afford all feedback.
constexpr double kThinningLoad = 0.65;
/// Packets per second that a peer may send beyond its limit: feedback and high priority.
constexpr double kPacketAllowance = 1000;
/// A faster peer gets this limit even without an overload, so that it refuses datagrams by priority
/// before PeerLoad::kMaxPacketLimit drops them. That ends below the second rate.
constexpr double kMaxPeerRate =
    endpoint::PeerLoad::kMaxPacketLimit.events_per_second - kPacketAllowance;
constexpr double kFloodEndRate = 1000;
/// A limit on high priority loses control traffic. It starts only when the queue has been this long
/// for this time, with high priority as this share of the datagrams.
constexpr Duration kHighPriorityExcessDelay = endpoint::LoadMonitor::kMaxQueueDelay;
constexpr Duration kHighPriorityExcessTime = std::chrono::seconds{1};
constexpr double kHighPriorityExcessRatio = 0.6;
/// It admits at least this share of the recent throughput.
constexpr double kHighPriorityBackoff = 0.9;
/// A peer has had a report of the packets that a long queue lost within this time.
constexpr Duration kDropNoticeTime = std::chrono::milliseconds{600};
/// A new connection costs extra for this long: it joins its paths, and sends what it has held.
constexpr Duration kSettlingTime = std::chrono::milliseconds{300};
/// A growing queue thins the feedback from the first of these delays, and throttles peers from the
/// second. Most shorter queues are bursts.
constexpr Duration kThinningQueueDelay = std::chrono::milliseconds{10};
constexpr Duration kLongQueueDelay = endpoint::LoadMonitor::kMaxQueueDelay / 2;

/// An overload that throttles this share of the active peers for kOverloadTime moves robots away.
/// One flooding robot would use up whatever capacity their departure frees.
constexpr double kOverloadRatio = 0.25;
constexpr Duration kOverloadTime = std::chrono::seconds{1};
/// A worker sheds robots down to the first share of its capacity, and takes them up to the second.
constexpr double kSheddingLoad = 0.9;
constexpr double kSpareCapacityLoad = 0.8;
/// Measuring a peer takes far less time than the operations that a slice is sized for.
constexpr int kSlicesPerStep = 4;

RobotLoad make_demand(std::uint8_t weight, double rate) {
  return {rate, static_cast<double>(weight), path::is_driven(weight)};
}

/// Returns the share that follows `previous` on the way to `target`.
double approach_share(double previous, double target, double max_rate, double growth) {
  const bool is_unused = target == kUnlimitedShare && previous > kReleaseRatio * max_rate;
  return is_unused ? target : std::min(target, growth * std::max(previous, kMinGrowingShare));
}

}  // namespace

void LoadController::handle_timeout(TimePoint now) {
  if (const std::optional<endpoint::LoadSample> sample = monitor_.poll_sample()) {
    sample_ = *sample;
    sample_rate_ =
        static_cast<double>(sessions_.take_datagram_count()) / to_seconds(sample_.length);
    budget_.handle_sample(sample_, sample_rate_, is_limiting());
    utilization_ +=
        compute_gain(sample_.length, kRateTimeConstant) * (sample_.utilization - utilization_);
    cpu_share_.handle_sample(now, sample_, utilization_);
    if (sample_.has_discards || sample_.queue_delay >= endpoint::LoadMonitor::kMaxQueueDelay) {
      drop_end_time_ = now + kDropNoticeTime;
    }
    has_drops_ = now < drop_end_time_;
    unswept_time_ += sample_.length;
    const std::size_t session_count = sessions_.get_live_count();
    if (std::exchange(session_count_, session_count) < session_count) {
      settling_end_time_ = now + kSettlingTime;
    }
    if (!sweep_) {
      may_throttle_ = (may_throttle_ && is_limiting()) || has_long_queue(now);
      const bool is_falling_behind = sample_.is_saturated && sample_.demand_ratio > 1 &&
                                     sample_.queue_delay >= kThinningQueueDelay;
      sweep_ = {now, std::exchange(unswept_time_, {}),
                is_limiting() || may_throttle_ || is_falling_behind};
    }
  }
  if (!sweep_ || !measure_rates()) {
    return;
  }
  smoothed_rate_ = sweep_->total_rate;
  if (sweep_->needs_demands) {
    update_shares(now);
    sessions_.update_loads([this](endpoint::Session& session, endpoint::PeerLoad& load) {
      apply_limit(session, load);
    });
  }
  update_placement(now);
  // The control of limits takes a short queue delay as a sign of spare capacity.
  monitor_.set_prompt_reads(sweep_->has_urgent_peer || is_limiting());
  sweep_.reset();
}

bool LoadController::has_long_queue(TimePoint now) const {
  // While robots connect, the throughput is far below the capacity, and their handshakes yield.
  const bool is_long = now < settling_end_time_
                           ? sample_.queue_delay >= endpoint::LoadMonitor::kMaxQueueDelay
                           : sample_.queue_delay * sample_.demand_ratio >= kLongQueueDelay;
  return sample_.is_saturated && (is_long || sample_.has_discards);
}

bool LoadController::measure_rates() {
  const double gain = compute_gain(sweep_->interval, kRateTimeConstant);
  const auto update_meter = [&](endpoint::PeerLoad::Meter& meter) {
    const double rate = std::exchange(meter.count, 0) / to_seconds(sweep_->interval);
    return meter.rate += static_cast<float>(gain * (rate - meter.rate));
  };
  const auto measure_rate = [&](endpoint::Session& session, endpoint::PeerLoad& load) {
    const double latest_rate = load.datagrams.count / to_seconds(sweep_->interval);
    const double rate = update_meter(load.datagrams);
    const bool is_flooding =
        sessions_.get_live_count() > 1 &&
        (latest_rate > kMaxPeerRate || (load.is_flooding && rate > kFloodEndRate));
    if (std::exchange(load.is_flooding, is_flooding) != is_flooding) {
      apply_limit(session, load);
    }
    const double high_priority_rate = update_meter(load.high_priority_datagrams);
    sweep_->total_rate += rate;
    sweep_->has_urgent_peer |= (path::is_driven(load.weight) || load.is_low_latency) && rate >= 1;
    if (sweep_->needs_demands && rate >= 1) {
      demands_.add_demand(make_demand(load.weight, rate));
      if (high_priority_rate >= 1 && !path::is_driven(load.weight)) {
        high_priority_demands_.add_demand(make_demand(load.weight, high_priority_rate));
      }
    }
  };
  for (int count = 0; count < kSlicesPerStep; ++count) {
    if (sessions_.visit_slice(sweep_->cursor, measure_rate)) {
      return true;
    }
  }
  return false;
}

double LoadController::compute_max_growth() const {
  // The utilization includes feedback, which does not grow with the shares.
  const double headroom =
      std::max(budget_.get_max_utilization() / std::max(sample_.utilization, 0.01),
               budget_.get_capacity() / std::max({smoothed_rate_, sample_rate_, 1.0}));
  const double min_growth = sample_.mean_queue_delay < kIdleQueueDelay ? kIdleGrowth : kMinGrowth;
  return std::pow(std::clamp(headroom, min_growth, kMaxGrowth),
                  divide_durations(sweep_->interval, kResponseTime));
}

void LoadController::update_shares(TimePoint now) {
  // The smoothed rates lag a sudden overload, and omit the packets that wait or were discarded.
  const double demand_scale =
      smoothed_rate_ > 0 ? sample_.demand_ratio * sample_rate_ / smoothed_rate_ : 1;
  const std::span<RobotLoad> demands = demands_.take_demands();
  sender_count_ = 0;
  throttled_count_ = 0;
  double max_rate = 0;
  for (RobotLoad& demand : demands) {
    // A sample between the bursts of throttled peers has no datagram, although they have more.
    max_rate = std::max(max_rate, std::max(demand_scale, 1.0) * demand.rate / demand.weight);
    demand.rate *= demand_scale;
    sender_count_ += demand.peer_count;
    if (demand.rate >= kThrottledRatio * shares_.get_limit(demand)) {
      demand.rate = kUnlimitedShare;
      throttled_count_ += demand.peer_count;
    }
  }
  if (throttled_count_ > 0) {
    release_time_ = now + kReleaseDelay;
  }
  may_throttle_ = may_throttle_ && (sample_.is_saturated || now < release_time_);
  Shares target = may_throttle_ ? divide_budget(budget_.get_rate(), demands) : Shares{};
  // A limit that refuses nothing still thins the feedback. That may be what makes the load fit, and
  // the probes of idle peers can sustain an overload by themselves.
  const bool is_near_capacity =
      sample_.utilization > 0 && smoothed_rate_ > kThinningLoad * budget_.get_capacity();
  if ((sample_.demand_ratio > 1 || is_near_capacity || now < release_time_) &&
      target.ordinary == kUnlimitedShare) {
    target.ordinary = std::max(kReleaseRatio * max_rate, kIdleShare);
  }
  const double growth = compute_max_growth();
  shares_ = {approach_share(shares_.driven, target.driven, max_rate, growth),
             approach_share(shares_.ordinary, target.ordinary, max_rate, growth),
             compute_high_priority_share(now, demands, demand_scale, growth)};
}

double LoadController::compute_high_priority_share(TimePoint now, std::span<RobotLoad> demands,
                                                   double demand_scale, double growth) {
  const std::span<RobotLoad> high_priority_demands = high_priority_demands_.take_demands();
  double total_rate = 0;
  double max_rate = 0;
  for (RobotLoad& demand : high_priority_demands) {
    total_rate += demand.rate;
    demand.rate *= demand_scale;
    max_rate = std::max(max_rate, demand.rate / demand.weight);
  }
  const bool has_excess = sample_.queue_delay >= kHighPriorityExcessDelay &&
                          total_rate >= kHighPriorityExcessRatio * smoothed_rate_;
  high_priority_excess_start_ = has_excess ? std::min(high_priority_excess_start_, now) : kNever;
  const bool is_limited = shares_.high_priority != kUnlimitedShare;
  // Only a long queue lowers this share. The capacity estimate is too low after discarding.
  double target = kUnlimitedShare;
  if (is_limited ? sample_.queue_delay >= kLongQueueDelay
                 : high_priority_excess_start_ <= now - kHighPriorityExcessTime) {
    const double budget = std::max(budget_.get_rate(), kHighPriorityBackoff * smoothed_rate_);
    target = std::min(shares_.high_priority,
                      divide_budget(budget, demands, high_priority_demands).high_priority);
  }
  return approach_share(shares_.high_priority, target, max_rate, growth);
}

void LoadController::apply_limit(endpoint::Session& session, endpoint::PeerLoad& load) const {
  constexpr RateLimit kMax = endpoint::PeerLoad::kMaxPacketLimit;
  connection::Transfer& transfer = session.get_connection().get_transfer();
  const RobotLoad demand = make_demand(transfer.get_weight(), 0);
  const double limit = std::min(std::ceil(shares_.get_limit(demand)),
                                load.is_flooding ? kMaxPeerRate : kUnlimitedShare);
  double high_priority_limit = std::min<double>(limit + kPacketAllowance / 2, UINT16_MAX);
  if (!demand.is_driven) {
    high_priority_limit = std::min(high_priority_limit, std::ceil(shares_.high_priority));
  }
  load.is_limited = limit <= UINT32_MAX;
  transfer.set_receive_limit(load.is_limited
                                 ? std::optional{wire::ReceiveLimit{
                                       static_cast<std::uint32_t>(limit),
                                       static_cast<std::uint16_t>(high_priority_limit), has_drops_}}
                                 : std::nullopt);
  const double ratio = std::min((limit + kPacketAllowance) / kMax.events_per_second, 1.0);
  load.packet_limit = {static_cast<int>(ratio * kMax.events_per_second),
                       static_cast<int>(ratio * kMax.burst_size)};
}

void LoadController::update_placement(TimePoint now) {
  const bool is_short = throttled_count_ > 1 && throttled_count_ > kOverloadRatio * sender_count_;
  overload_start_ = is_short ? std::min(overload_start_, now) : kNever;
  const bool is_persistent = overload_start_ <= now - kOverloadTime;
  monitor_.set_throttling(is_persistent);
  if (sample_.is_saturated && is_persistent) {
    overload_capacity_ = budget_.get_capacity();
    cpu_share_.handle_overload(now, utilization_);
    should_shed_load_ = true;
  }
  const bool is_near_capacity = smoothed_rate_ > kSheddingLoad * overload_capacity_ &&
                                utilization_ > kSheddingLoad * cpu_share_.get_value();
  should_shed_load_ =
      should_shed_load_ && (is_short || (is_near_capacity && throttled_count_ == 0));
}

bool LoadController::has_spare_capacity(double growth_factor) const {
  return !should_shed_load_ &&
         growth_factor * utilization_ < kSpareCapacityLoad * cpu_share_.get_value();
}

}  // namespace mpdgram::load
