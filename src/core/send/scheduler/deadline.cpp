#include "core/send/scheduler/deadline.h"

#include <algorithm>
#include <array>
#include <limits>

namespace mpdgram::scheduler {
namespace {

/// A path whose risk of failure exceeds another's by this much is not used, even for overflow.
constexpr double kUnusableRisk = 0.4;
/// Risks count as equal within this margin plus half of the lesser one.
constexpr double kRiskMargin = 0.002;
/// The risk of a path as soon as its feedback is overdue. Most such alarms are jitter.
constexpr double kInitialFailureRisk = 0.01;
constexpr double kMaxStallRisk = 0.6;
constexpr Duration kCertainFailureTime = 250ms;
/// The risk of a datagram that is larger than any that the path is known to carry.
constexpr double kUnvalidatedSizeRisk = 0.05;
/// The prediction error of a path without jitter or a queue.
constexpr Duration kMinPredictionError = 15ms;
/// The risk that a path adds for each path with a higher priority.
constexpr double kSecondaryPenalty = 0.015;
constexpr double kLowerPrimaryPenalty = 0.004;
/// A path shares the traffic while it is at most this much slower than the fastest one, and its
/// queue is at most this much longer.
constexpr Duration kMaxExtraDelay = 50ms;
constexpr Duration kMaxExtraQueue = 15ms;

/// Rises steeply when feedback is overdue by about six times the jitter. One lost probe explains
/// that much, so only a longer silence is worse than a path that is known to be too slow.
double estimate_failure_risk(const Candidate& path) {
  if (path.overdue_time <= Duration::zero()) {
    return 0;
  }
  const double ratio = divide_durations(path.overdue_time, 6 * (path.jitter + 1ms));
  const double odds = ratio * ratio * ratio;
  return kInitialFailureRisk + kMaxStallRisk * odds / (1 + odds) +
         divide_durations(path.overdue_time, kCertainFailureTime);
}

/// Rises from 0, at a slack of one prediction error, to 0.5 at no slack.
double estimate_lateness_risk(const Candidate& path, const Demand& demand) {
  const Duration error =
      kMinPredictionError + 4 * path.jitter + (path.predicted_delay - path.base_delay);
  const Duration slack = demand.remaining_lifetime - path.predicted_delay;
  if (slack >= error) {
    return 0;
  }
  const double ratio = 1 - divide_durations(slack, error);
  const double odds = ratio * ratio * ratio;
  return odds / (1 + odds);
}

double estimate_risk(const Candidate& path, const Demand& demand) {
  return estimate_failure_risk(path) + estimate_lateness_risk(path, demand) + path.loss_ratio +
         path.outage_risk + (path.is_size_validated ? 0 : kUnvalidatedSizeRisk);
}

double get_penalty(const Candidate& path, const Candidates& candidates) {
  const auto preferred_count = std::ranges::count_if(
      candidates, [&](const Candidate& other) { return other.priority > path.priority; });
  return static_cast<double>(preferred_count) *
         (path.priority == kSecondaryPriority ? kSecondaryPenalty : kLowerPrimaryPenalty);
}

/// Removes the candidates whose cost exceeds `factor` times the least cost by more than `margin`.
template <typename Function>
void keep_cheapest(Candidates& candidates, double factor, double margin, Function get_cost) {
  std::array<double, kMaxSubflows> costs{};
  double least_cost = std::numeric_limits<double>::infinity();
  for (const Candidate& path : candidates) {
    costs[path.slot] = get_cost(path);
    least_cost = std::min(least_cost, costs[path.slot]);
  }
  remove_unless_all(candidates, [&](const Candidate& path) {
    return costs[path.slot] > factor * least_cost + margin;
  });
}

bool may_share(const Candidate& path, const Candidate& fastest) {
  const Duration extra_delay = path.predicted_delay - fastest.predicted_delay;
  return extra_delay <= kMaxExtraDelay &&
         extra_delay - (path.base_delay - fastest.base_delay) <= kMaxExtraQueue + 2 * path.jitter;
}

}  // namespace

void DeadlineScheduler::remove_unusable(Candidates& candidates, const Demand& demand) const {
  keep_cheapest(candidates, 1, kUnusableRisk,
                [&](const Candidate& path) { return estimate_risk(path, demand); });
  if (std::ranges::any_of(candidates, [](const Candidate& path) {
        return path.priority != kStandbyPriority && path.overdue_time <= path.jitter;
      })) {
    Scheduler::remove_unusable(candidates, demand);
  }
}

void DeadlineScheduler::keep_preferred(Candidates& candidates, const Demand& demand) const {
  keep_cheapest(candidates, 1.5, kRiskMargin, [&](const Candidate& path) {
    return estimate_risk(path, demand) + get_penalty(path, candidates);
  });
  remove_unless_all(candidates, [](const Candidate& path) { return path.overdue_time > 0s; });
  const Candidate fastest = std::ranges::min(candidates, {}, &Candidate::predicted_delay);
  remove_unless_all(candidates, [&](const Candidate& path) {
    return path.slot != fastest.slot && !(demand.should_split && may_share(path, fastest));
  });
}

PathSlot DeadlineScheduler::select_path(const Candidates& candidates, const Demand& /*demand*/) {
  return std::ranges::max_element(candidates, {}, &Candidate::confirmation_time)->slot;
}

}  // namespace mpdgram::scheduler
