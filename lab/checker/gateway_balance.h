#pragma once

#include <map>

#include "lab/checker/robot_history.h"
#include "lab/checker/takeover_history.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::checker {

/// How a set of robots is spread over the gateways at one time.
class GatewayBalance {
 public:
  /// Counts the robot for the gateway of the newest connection that it has at `time`, if any.
  void add_robot(const RobotHistory& history, const Lifecycle& lifecycle,
                 const scenario::Scenario& scenario, history::TrueTime time);
  /// Counts only the load of a robot with an operator.
  void add_robot(const TakeoverHistory& history, const scenario::Scenario& scenario,
                 history::TrueTime time);
  void merge_with(const GatewayBalance& other);

  /// Returns the most robots on one gateway, divided by the mean over those of the `gateway_count`
  /// gateways that run at `time`. Returns 1 if they have no robot.
  [[nodiscard]] double compute_imbalance(const Lifecycle& lifecycle, std::uint32_t gateway_count,
                                         history::TrueTime time) const;
  /// Likewise for the datagrams per second and weight, where a relayed one counts twice.
  [[nodiscard]] double compute_load_imbalance(const Lifecycle& lifecycle,
                                              const scenario::Scenario& scenario,
                                              history::TrueTime time) const;

 private:
  std::map<std::uint32_t, std::uint64_t> robot_counts_;  ///< By gateway.
  std::map<std::uint32_t, double> loads_;
};

}  // namespace mpdgram::checker
