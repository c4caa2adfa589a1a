#include "core/gateway/load/fair_share.h"

#include <algorithm>
#include <functional>

namespace mpdgram::load {
namespace {

/// Returns the share at which the `demands` that satisfy `is_included` use up `budget`. They must
/// be in increasing order of rate per weight.
double find_share(double budget, std::span<const RobotLoad> demands, const auto& is_included) {
  double total_weight = 0;
  for (const RobotLoad& demand : demands) {
    total_weight += std::invoke(is_included, demand) ? demand.weight : 0;
  }
  for (const RobotLoad& demand : demands) {
    if (!std::invoke(is_included, demand)) {
      continue;
    }
    if (const double share = std::max(budget, 0.0) / total_weight;
        demand.rate > demand.weight * share) {
      return share;
    }
    budget -= demand.rate;
    total_weight -= demand.weight;
  }
  return kUnlimitedShare;
}

}  // namespace

Shares divide_budget(double budget, std::span<RobotLoad> demands) {
  std::ranges::sort(demands, {},
                    [](const RobotLoad& demand) { return demand.rate / demand.weight; });
  Shares shares{.driven =
                    std::max(find_share(budget, demands, [](const RobotLoad&) { return true; }),
                             find_share(budget / 2, demands, &RobotLoad::is_driven))};
  for (const RobotLoad& demand : demands) {
    budget -= demand.is_driven ? std::min(demand.rate, shares.get_limit(demand)) : 0;
  }
  shares.ordinary = find_share(budget, demands, std::not_fn(&RobotLoad::is_driven));
  return shares;
}

}  // namespace mpdgram::load
