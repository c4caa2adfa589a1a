#pragma once

#include <algorithm>
#include <functional>
#include <limits>

namespace mpdgram {

inline constexpr double kUnlimitedShare = std::numeric_limits<double>::infinity();

/// Returns the weighted max-min fair share of `budget` per unit of weight, among the `demands` that
/// satisfy `is_included`, or kUnlimitedShare if all of them fit. A demand has the members `rate`
/// and `weight`, and gets the smaller of its rate and its weight times the share. `demands` must be
/// in increasing order of rate per weight.
[[nodiscard]] double find_max_min_share(double budget, const auto& demands,
                                        const auto& is_included) {
  double total_weight = 0;
  for (const auto& demand : demands) {
    total_weight += std::invoke(is_included, demand) ? demand.weight : 0;
  }
  for (const auto& demand : demands) {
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

[[nodiscard]] double find_max_min_share(double budget, const auto& demands) {
  return find_max_min_share(budget, demands, [](const auto& /*demand*/) { return true; });
}

}  // namespace mpdgram
