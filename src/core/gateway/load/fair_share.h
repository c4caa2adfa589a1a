#pragma once

#include <span>

#include "base/max_min_share.h"

namespace mpdgram::load {

/// The demand of one peer, or the sum of several with about the same rate per weight.
struct RobotLoad {
  double rate = 0;  ///< kUnlimitedShare if the peer would take whatever it gets.
  double weight = 1;
  bool is_driven = false;
  std::size_t peer_count = 1;
};

/// The rates that peers may send per unit of weight.
struct Shares {
  double driven = kUnlimitedShare;
  double ordinary = kUnlimitedShare;
  double high_priority = kUnlimitedShare;  ///< Of the peers that are not driven.

  [[nodiscard]] double get_limit(const RobotLoad& demand) const {
    return demand.weight * (demand.is_driven ? driven : ordinary);
  }
};

/// Divides `budget` by weighted max-min fairness, except that the driven peers may take half of it
/// first. `high_priority_demands` are the part of the other peers' `demands` that may exceed the
/// ordinary share. Reorders both.
[[nodiscard]] Shares divide_budget(double budget, std::span<RobotLoad> demands,
                                   std::span<RobotLoad> high_priority_demands = {});

}  // namespace mpdgram::load
