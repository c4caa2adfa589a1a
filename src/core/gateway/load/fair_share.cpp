#include "core/gateway/load/fair_share.h"

#include <algorithm>
#include <functional>

namespace mpdgram::load {

Shares divide_budget(double budget, std::span<RobotLoad> demands) {
  std::ranges::sort(demands, {},
                    [](const RobotLoad& demand) { return demand.rate / demand.weight; });
  Shares shares{.driven = std::max(find_max_min_share(budget, demands),
                                   find_max_min_share(budget / 2, demands, &RobotLoad::is_driven))};
  for (const RobotLoad& demand : demands) {
    budget -= demand.is_driven ? std::min(demand.rate, shares.get_limit(demand)) : 0;
  }
  shares.ordinary = find_max_min_share(budget, demands, std::not_fn(&RobotLoad::is_driven));
  return shares;
}

}  // namespace mpdgram::load
