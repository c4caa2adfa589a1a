#include "core/gateway/load/load_controller.h"

#include <algorithm>
#include <cmath>

#include "base/duration_math.h"

namespace mpdgram::load {
namespace {

constexpr Duration kRateTimeConstant = std::chrono::milliseconds{300};
/// A peer that uses this much of its limit is assumed to have more to send.
constexpr double kThrottledRatio = 0.5;
/// A share grows by at most this factor per LoadMonitor::kSampleInterval, and ends at kReleaseRatio
/// times every rate.
constexpr double kMaxShareGrowth = 1.25;
constexpr double kReleaseRatio = 4;
constexpr double kIdleShare = 50;
/// The load is briefly low when an overload ends, until the remaining peers use their new limits.
constexpr Duration kReleaseDelay = std::chrono::seconds{1};
/// Below this share of the capacity with thinned feedback, the worker can afford all feedback.
constexpr double kThinningLoad = 0.65;
/// Packets per second that a peer may send beyond its limit: feedback and high priority.
constexpr double kPacketAllowance = 1000;

/// A overload that throttles this share of the active peers for kOverloadTime moves robots away.
/// One flooding robot would use up whatever capacity their departure frees.
constexpr double kOverloadRatio = 0.25;
constexpr Duration kOverloadTime = std::chrono::seconds{1};
/// A worker sheds robots down to the first share of its capacity, and takes them up to the second.
constexpr double kSheddingLoad = 0.9;
constexpr double kSpareCapacityLoad = 0.8;
constexpr Duration kCapacityLifetime = std::chrono::minutes{5};

RobotLoad make_demand(const endpoint::Session& session, double rate) {
  return {rate, static_cast<double>(session.get_connection().get_weight()), session.is_driven()};
}

/// Returns the share that follows `previous` on the way to `target`.
double approach_share(double previous, double target, double max_rate, Duration length) {
  const double growth = std::pow(kMaxShareGrowth, length / endpoint::LoadMonitor::kSampleInterval);
  const bool is_unused = target == kUnlimitedShare && previous > kReleaseRatio * max_rate;
  return is_unused ? target : std::min(target, growth * (previous + 1));
}

}  // namespace

void LoadController::handle_timeout(TimePoint now) {
  const std::optional<endpoint::LoadSample> sample = monitor_.poll_sample();
  if (!sample) {
    return;
  }
  const double rate = measure_rates(*sample);
  budget_.handle_sample(*sample, rate, is_limiting());
  // A short queue starts no limits unless it grows fast, since most are bursts.
  const bool has_long_queue =
      sample->queue_delay * sample->demand_ratio >= endpoint::LoadMonitor::kMaxQueueDelay / 2;
  if (is_limiting() || (sample->is_saturated && has_long_queue)) {
    update_shares(now, *sample, rate);
    apply_limits();
  }
  update_placement(now, *sample);
}

double LoadController::measure_rates(const endpoint::LoadSample& sample) {
  const double gain = compute_gain(sample.length, kRateTimeConstant);
  double total_rate = 0;
  smoothed_rate_ = 0;
  sessions_.visit_loads([&](const endpoint::Session& /*session*/, endpoint::PeerLoad& load) {
    const double rate = std::exchange(load.datagram_count, 0) / to_seconds(sample.length);
    load.datagram_rate += gain * (rate - load.datagram_rate);
    total_rate += rate;
    smoothed_rate_ += load.datagram_rate;
  });
  utilization_ += gain * (sample.utilization - utilization_);
  return total_rate;
}

void LoadController::update_shares(TimePoint now, const endpoint::LoadSample& sample, double rate) {
  // The smoothed rates lag a sudden overload, and omit the packets that wait or were discarded.
  const double demand_scale = smoothed_rate_ > 0 ? sample.demand_ratio * rate / smoothed_rate_ : 1;
  demands_.clear();
  throttled_count_ = 0;
  double max_rate = 0;
  sessions_.visit_loads([&](const endpoint::Session& session, const endpoint::PeerLoad& load) {
    if (load.datagram_rate < 1) {
      return;
    }
    RobotLoad& demand =
        demands_.emplace_back(make_demand(session, demand_scale * load.datagram_rate));
    max_rate = std::max(max_rate, demand.rate / demand.weight);
    if (demand.rate >= kThrottledRatio * shares_.get_limit(demand)) {
      demand.rate = kUnlimitedShare;
      ++throttled_count_;
    }
  });
  if (throttled_count_ > 0) {
    release_time_ = now + kReleaseDelay;
  }
  Shares target = divide_budget(budget_.get_rate(), demands_);
  // A limit that refuses nothing still thins the feedback. That may be what makes the load fit, and
  // the probes of idle peers can sustain an overload by themselves.
  const bool is_near_capacity =
      sample.utilization > 0 && smoothed_rate_ > kThinningLoad * budget_.get_capacity();
  if ((sample.demand_ratio > 1 || is_near_capacity || now < release_time_) &&
      target.ordinary == kUnlimitedShare) {
    target.ordinary = std::max(kReleaseRatio * max_rate, kIdleShare);
  }
  shares_ = {approach_share(shares_.driven, target.driven, max_rate, sample.length),
             approach_share(shares_.ordinary, target.ordinary, max_rate, sample.length)};
}

void LoadController::apply_limits() {
  constexpr RateLimit kMax = endpoint::PeerLoad::kMaxPacketLimit;
  sessions_.visit_loads([&](endpoint::Session& session, endpoint::PeerLoad& load) {
    const double limit = std::ceil(shares_.get_limit(make_demand(session, 0)));
    session.get_connection().get_transfer().set_receive_limit(
        limit <= UINT32_MAX ? std::optional{static_cast<std::uint32_t>(limit)} : std::nullopt);
    const double ratio = std::min((limit + kPacketAllowance) / kMax.events_per_second, 1.0);
    load.packet_limit = {static_cast<int>(ratio * kMax.events_per_second),
                         static_cast<int>(ratio * kMax.burst_size)};
  });
}

void LoadController::update_placement(TimePoint now, const endpoint::LoadSample& sample) {
  const bool is_short = throttled_count_ > 1 && throttled_count_ > kOverloadRatio * demands_.size();
  overload_start_ = is_short ? std::min(overload_start_, now) : kNever;
  if (sample.is_saturated && overload_start_ <= now - kOverloadTime) {
    proven_capacity_ = budget_.get_capacity();
    capacity_expiry_ = now + kCapacityLifetime;
    should_shed_load_ = true;
  }
  // CPU time alone underestimates the load of a worker that shares its core.
  const double load = now < capacity_expiry_ ? smoothed_rate_ / proven_capacity_ : 0;
  should_shed_load_ =
      should_shed_load_ && (is_short || (load > kSheddingLoad && throttled_count_ == 0));
  has_spare_capacity_ = !should_shed_load_ && std::max(load, utilization_) < kSpareCapacityLoad;
}

}  // namespace mpdgram::load
