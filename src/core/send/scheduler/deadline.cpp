#include "core/send/scheduler/deadline.h"

#include <algorithm>

namespace mpdgram::scheduler {
namespace {

/// A path with this risk is used only if no path has less.
constexpr double kUnusableRisk = 0.5;
/// Risks count as equal within this margin plus the relative error of a measured loss ratio.
constexpr double kRiskMargin = 0.002;
constexpr double kLossRatioError = 0.5;

/// The risk of a path as soon as its feedback is overdue. Most such alarms are jitter.
constexpr double kInitialFailureRisk = 0.005;
/// The risk of a datagram that is larger than any that the path is known to carry.
constexpr double kUnvalidatedSizeRisk = 0.05;
/// The prediction error of a path without jitter or a queue.
constexpr Duration kMinPredictionError = 15ms;
/// Penalties, in units of risk. A full window outweighs every risk of a usable path.
constexpr double kFullWindowPenalty = 1;
constexpr double kSecondaryPenalty = 0.015;
constexpr double kLowerPrimaryPenalty = 0.004;

/// A path shares the traffic while it is at most this much slower than the fastest one, and its
/// queue is at most this much longer.
constexpr Duration kMaxExtraDelay = 50ms;
constexpr Duration kMaxExtraQueueDelay = 15ms;

/// Rises along a sigmoid that reaches kUnusableRisk when feedback is overdue by about six times
/// the jitter.
double estimate_failure_risk(const Candidate& path) {
  if (path.overdue_time <= Duration::zero()) {
    return 0;
  }
  const double ratio = divide_durations(path.overdue_time, 6 * (path.jitter + 1ms));
  const double odds = ratio * ratio * ratio;
  return kInitialFailureRisk + odds / (1 + odds);
}

/// Rises from 0, at a slack of one prediction error, to kUnusableRisk at no slack.
double estimate_lateness_risk(const Candidate& path, const Demand& demand) {
  const Duration error =
      kMinPredictionError + 4 * path.jitter + (path.predicted_delay - path.base_delay);
  const Duration slack = demand.remaining_lifetime - path.predicted_delay;
  if (slack >= error) {
    return 0;
  }
  const double ratio = 1 - divide_durations(slack, error);
  return kUnusableRisk * ratio * ratio * ratio;
}

double estimate_risk(const Candidate& path, const Demand& demand) {
  return estimate_failure_risk(path) + estimate_lateness_risk(path, demand) + path.loss_ratio +
         path.outage_risk + (path.is_size_validated ? 0 : kUnvalidatedSizeRisk);
}

double get_penalty(const Candidate& path, const Candidates& candidates) {
  const auto preferred_count = std::ranges::count_if(
      candidates, [&](const Candidate& other) { return other.priority > path.priority; });
  return (path.admissible_bytes <= 0 ? kFullWindowPenalty : 0) +
         static_cast<double>(preferred_count) *
             (path.priority == kSecondaryPriority ? kSecondaryPenalty : kLowerPrimaryPenalty);
}

bool may_share(const Candidate& path, const Candidate& fastest) {
  const Duration extra_delay = path.predicted_delay - fastest.predicted_delay;
  return extra_delay <= kMaxExtraDelay &&
         extra_delay - (path.base_delay - fastest.base_delay) <= kMaxExtraQueueDelay;
}

}  // namespace

void DeadlineScheduler::remove_unusable(Candidates& candidates, const Demand& demand) const {
  remove_unless_all(candidates, [&](const Candidate& path) {
    return estimate_risk(path, demand) >= kUnusableRisk;
  });
  Scheduler::remove_unusable(candidates, demand);
}

PathSlot DeadlineScheduler::select_path(const Candidates& candidates, const Demand& demand) {
  std::array<double, kMaxSubflows> costs{};
  std::size_t cheapest = 0;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    costs[index] =
        estimate_risk(candidates[index], demand) + get_penalty(candidates[index], candidates);
    cheapest = costs[index] < costs[cheapest] ? index : cheapest;
  }
  const double max_cost =
      costs[cheapest] + kRiskMargin + kLossRatioError * candidates[cheapest].loss_ratio;
  boost::container::static_vector<const Candidate*, kMaxSubflows> safest;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (costs[index] <= max_cost) {
      safest.push_back(&candidates[index]);
    }
  }

  const Candidate* const fastest = std::ranges::min(safest, {}, &Candidate::predicted_delay);
  PathSlot slot = fastest->slot;
  if (demand.should_split) {
    for (const Candidate* path : safest) {
      if (may_share(*path, *fastest) && latest_selection_[path->slot] < latest_selection_[slot]) {
        slot = path->slot;
      }
    }
  }
  latest_selection_[slot] = ++selection_count_;
  return slot;
}

}  // namespace mpdgram::scheduler
