#include "core/send/scheduler.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace mpdgram::send {
namespace {

/// A path whose risk of failure exceeds another's by this much is not used, even for overflow.
constexpr double kUnusableRisk = 0.4;
/// Risks count as equal within this margin plus half of the lesser one.
constexpr double kRiskMargin = 0.002;
/// The risk of a path as soon as its feedback is overdue. Most such timeouts are spurious.
constexpr double kInitialFailureRisk = 0.01;
/// They are spurious less often on a path with recent outages.
constexpr double kOverdueOutageFactor = 5;
constexpr double kMaxStallRisk = 0.6;
constexpr Duration kCertainFailureTime = 250ms;
/// The risk of a datagram that is larger than any that the path is known to carry.
constexpr double kUnvalidatedSizeRisk = 0.25;
/// The risk of a path for whose datagrams the receiver may not wait.
constexpr double kOvertakingRisk = 0.1;
/// The prediction error of a path without jitter or a queue.
constexpr Duration kMinPredictionError = 15ms;
/// A message is late if any of its fragments is, so it leaves a path earlier as the slack shrinks.
constexpr Duration kMinMessageError = 80ms;
/// The risk of a link whose rate varies, as a mean queue of kVariableLinkQueue shows, and which the
/// traffic would fill. It is below kInitialFailureRisk, so that it never delays a failover.
constexpr double kMaxDipRisk = 0.008;
constexpr Duration kVariableLinkQueue = 4ms;
/// The risk that a path adds for each path with a higher priority.
constexpr double kSecondaryPenalty = 0.015;
constexpr double kLowerPrimaryPenalty = 0.004;
/// A path shares the traffic while it is at most this much slower than the fastest one, and its
/// queue is at most this much longer.
constexpr Duration kMaxExtraDelay = 50ms;
constexpr Duration kMaxExtraQueue = 15ms;

/// Rises steeply when feedback is overdue by about four times the jitter. One lost probe explains
/// that much, so only a longer silence is worse than a path that is known to be too slow.
double estimate_failure_risk(const path::PathEstimate& path) {
  if (path.overdue_time <= Duration::zero()) {
    return 0;
  }
  const double ratio = divide_durations(path.overdue_time, 4 * (path.jitter + 1ms));
  const double odds = ratio * ratio * ratio;
  return kInitialFailureRisk + kOverdueOutageFactor * path.outage_risk +
         kMaxStallRisk * odds / (1 + odds) +
         divide_durations(path.overdue_time, kCertainFailureTime);
}

/// Rises from 0, at a slack of one prediction error, to 0.5 at no slack.
double estimate_lateness_risk(const path::PathEstimate& path,
                              const SendRequirements& requirements) {
  const bool is_message = requirements.payload_size >= kMaxPayloadSize;
  // The mean delay exceeds the base delay by twice the jitter even without a queue.
  const Duration error = (is_message ? kMinMessageError : kMinPredictionError) + path.jitter +
                         std::max(path.predicted_delay - path.base_delay, 2 * path.jitter);
  const Duration slack = requirements.remaining_lifetime - path.predicted_delay;
  if (slack >= error) {
    return 0;
  }
  const double ratio = 1 - divide_durations(slack, error);
  const double odds = ratio * ratio * ratio;
  return odds / (1 + odds);
}

double estimate_risk(const path::PathEstimate& path, const SendRequirements& requirements) {
  const double dip_risk =
      kMaxDipRisk * std::min(path.load_ratio, 1.0) *
      std::min(divide_durations(path.mean_excess_delay, kVariableLinkQueue), 1.0);
  return dip_risk + estimate_failure_risk(path) + estimate_lateness_risk(path, requirements) +
         path.min_loss_ratio + path.outage_risk +
         (path.is_size_validated ? 0 : kUnvalidatedSizeRisk);
}

/// Returns true if `path` keeps a standby unused. Its own backlog is left to admission, so that a
/// large batch that fits does not take the standby. A short lifetime alone does not either, because
/// its datagrams would overtake the others.
bool is_adequate(const path::PathEstimate& path, const SendRequirements& requirements) {
  const Duration usual_delay = path.base_delay + path.mean_excess_delay + 3 * path.jitter;
  return path.overdue_time <= 0s && !path.has_persistent_loss && !path.may_be_overtaken &&
         usual_delay + kMinPredictionError <= std::max(requirements.lifetime, kDefaultLifetime);
}

double get_penalty(const path::PathEstimate& path, const PathEstimates& estimates) {
  const auto preferred_count = std::ranges::count_if(
      estimates, [&](const path::PathEstimate& other) { return other.priority > path.priority; });
  return static_cast<double>(preferred_count) *
         (path.priority == kSecondaryPriority ? kSecondaryPenalty : kLowerPrimaryPenalty);
}

/// Removes the estimates whose cost exceeds `factor` times the least cost by more than `margin`.
template <typename Function>
void keep_cheapest(PathEstimates& estimates, double factor, double margin, Function get_cost) {
  std::array<double, kMaxSubflows> costs{};
  double least_cost = congestion::kUnlimited;
  for (const path::PathEstimate& path : estimates) {
    costs[path.slot] = get_cost(path);
    least_cost = std::min(least_cost, costs[path.slot]);
  }
  remove_unless_all(estimates, [&](const path::PathEstimate& path) {
    return costs[path.slot] > factor * least_cost + margin;
  });
}

bool may_share(const path::PathEstimate& path, const path::PathEstimate& fastest,
               path::Split split) {
  if (split == path::Split::none ||
      (split == path::Split::equal_delay &&
       std::chrono::abs(path.base_delay - fastest.base_delay) > 4 * fastest.jitter)) {
    return false;
  }
  const Duration extra_delay = path.predicted_delay - fastest.predicted_delay;
  return extra_delay <= kMaxExtraDelay &&
         extra_delay - (path.base_delay - fastest.base_delay) <= kMaxExtraQueue + 2 * path.jitter;
}

}  // namespace

void Scheduler::remove_unusable(PathEstimates& estimates,
                                const SendRequirements& requirements) const {
  const auto is_standby = [](const auto& path) { return path.priority == kStandbyPriority; };
  if (kind_ == SchedulerKind::deadline) {
    keep_cheapest(estimates, 1, kUnusableRisk, [&](const path::PathEstimate& path) {
      return estimate_risk(path, requirements);
    });
    if (requirements.needs_standby ||
        std::ranges::all_of(estimates, [&](const path::PathEstimate& path) {
          return is_standby(path) || !is_adequate(path, requirements);
        })) {
      return;
    }
  }
  remove_unless_all(estimates, is_standby);
}

void Scheduler::keep_preferred(PathEstimates& estimates,
                               const SendRequirements& requirements) const {
  if (kind_ != SchedulerKind::deadline) {
    return;
  }
  keep_cheapest(estimates, 1.5, kRiskMargin, [&](const path::PathEstimate& path) {
    return estimate_risk(path, requirements) + get_penalty(path, estimates) +
           (path.may_be_overtaken ? kOvertakingRisk : 0);
  });
  remove_unless_all(estimates,
                    [](const path::PathEstimate& path) { return path.overdue_time > 0s; });
  const path::PathEstimate fastest =
      std::ranges::min(estimates, {}, &path::PathEstimate::predicted_delay);
  remove_unless_all(estimates, [&](const path::PathEstimate& path) {
    return path.slot != fastest.slot && !may_share(path, fastest, requirements.split);
  });
}

PathSlot Scheduler::select_path(const PathEstimates& estimates) {
  if (kind_ == SchedulerKind::deadline) {
    return std::ranges::max_element(estimates, {}, &path::PathEstimate::confirmation_time)->slot;
  }
  const auto get_rank = [this](const path::PathEstimate& path) {
    return std::tuple{-path.priority, kind_ == SchedulerKind::lowest_rtt ? path.smoothed_rtt : 0s,
                      kind_ == SchedulerKind::round_robin
                          ? (kMaxSubflows + path.slot - latest_slot_ - 1) % kMaxSubflows
                          : 0};
  };
  latest_slot_ = std::ranges::min_element(estimates, {}, get_rank)->slot;
  return latest_slot_;
}

}  // namespace mpdgram::send
