#include "core/gateway/load/fair_share.h"

#include <algorithm>
#include <functional>

namespace mpdgram::load {

Shares divide_budget(double budget, std::span<RobotLoad> demands,
                     std::span<RobotLoad> high_priority_demands) {
  const auto get_rate_per_weight = [](const RobotLoad& demand) {
    return demand.rate / demand.weight;
  };
  std::ranges::sort(demands, {}, get_rate_per_weight);
  std::ranges::sort(high_priority_demands, {}, get_rate_per_weight);
  Shares shares{.driven = std::max(find_max_min_share(budget, demands),
                                   find_max_min_share(budget / 2, demands, &RobotLoad::is_driven))};
  for (const RobotLoad& demand : demands) {
    budget -= demand.is_driven ? std::min(demand.rate, shares.get_limit(demand)) : 0;
  }
  shares.ordinary = find_max_min_share(budget, demands, std::not_fn(&RobotLoad::is_driven));
  shares.high_priority = find_max_min_share(budget, high_priority_demands);
  return shares;
}

}  // namespace mpdgram::load
