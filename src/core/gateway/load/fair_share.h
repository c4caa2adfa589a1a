#pragma once

#include <span>

#include "base/max_min_share.h"

namespace mpdgram::load {

struct RobotLoad {
  double rate = 0;  ///< kUnlimitedShare if the peer would take whatever it gets.
  double weight = 1;
  bool is_driven = false;
};

/// The rates that peers may send per unit of weight.
struct Shares {
  double driven = kUnlimitedShare;
  double ordinary = kUnlimitedShare;

  [[nodiscard]] double get_limit(const RobotLoad& demand) const {
    return demand.weight * (demand.is_driven ? driven : ordinary);
  }
};

/// Divides `budget` by weighted max-min fairness, except that the driven peers may take half of it
/// first. Reorders `demands`.
[[nodiscard]] Shares divide_budget(double budget, std::span<RobotLoad> demands);

}  // namespace mpdgram::load
