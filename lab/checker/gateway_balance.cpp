#include "lab/checker/gateway_balance.h"

#include <algorithm>

namespace mpdgram::checker {
namespace {

bool is_running(const Lifecycle& lifecycle, history::ProcessId process, history::TrueTime time) {
  return lifecycle.measure_running_time(process, {time - Duration{1}, time}) > Duration{};
}

bool is_gateway_running(const Lifecycle& lifecycle, std::uint32_t gateway, history::TrueTime time) {
  return is_running(lifecycle,
                    lifecycle.find_incarnation(history::ProcessRole::gateway, gateway, time), time);
}

/// Returns the datagrams per second that `robot` causes at its gateway when the traffic ends.
double compute_final_load(const scenario::Scenario& scenario, std::uint32_t robot) {
  double load = 0;
  for (const scenario::Traffic& flow : scenario.traffic) {
    if (flow.robots.contains(robot) && flow.stop >= scenario.duration) {
      load += flow.rate_pps * (flow.peer == scenario::TrafficPeer::operator_station ? 2 : 1);
    }
  }
  return load;
}

}  // namespace

void GatewayBalance::add_robot(const RobotHistory& history, const Lifecycle& lifecycle,
                               const scenario::Scenario& scenario, history::TrueTime time) {
  const auto newest = std::find_if(
      history.connections.rbegin(), history.connections.rend(), [&](const auto& entry) {
        const ConnectionEnd& end = entry.second.robot;
        return end.process && is_running(lifecycle, *end.process, time) &&
               TimeSpan{end.connect_time, end.reset_time}.contains(time);
      });
  if (newest != history.connections.rend()) {
    ++robot_counts_[newest->first.gateway];
    loads_[newest->first.gateway] += compute_final_load(scenario, history.robot);
  }
}

void GatewayBalance::add_robot(const TakeoverHistory& history, const scenario::Scenario& scenario,
                               history::TrueTime time) {
  if (const auto next = history.gateway_connections.upper_bound(time);
      next != history.gateway_connections.begin()) {
    loads_[std::prev(next)->second.index] += compute_final_load(scenario, history.robot);
  }
}

void GatewayBalance::merge_with(const GatewayBalance& other) {
  for (const auto& [gateway, count] : other.robot_counts_) {
    robot_counts_[gateway] += count;
  }
  for (const auto& [gateway, load] : other.loads_) {
    loads_[gateway] += load;
  }
}

double GatewayBalance::compute_imbalance(const Lifecycle& lifecycle, std::uint32_t gateway_count,
                                         history::TrueTime time) const {
  double running_count = 0;
  double total_count = 0;
  double max_count = 0;
  for (std::uint32_t gateway = 0; gateway < gateway_count; ++gateway) {
    if (is_gateway_running(lifecycle, gateway, time)) {
      const double count =
          robot_counts_.contains(gateway) ? static_cast<double>(robot_counts_.at(gateway)) : 0;
      ++running_count;
      total_count += count;
      max_count = std::max(max_count, count);
    }
  }
  return total_count > 0 ? max_count * running_count / total_count : 1;
}

double GatewayBalance::compute_load_imbalance(const Lifecycle& lifecycle,
                                              const scenario::Scenario& scenario,
                                              history::TrueTime time) const {
  double total_weight = 0;
  double total_load = 0;
  double max_level = 0;
  for (std::uint32_t gateway = 0; gateway < scenario.gateway_count; ++gateway) {
    if (is_gateway_running(lifecycle, gateway, time)) {
      const scenario::Zone* const zone = scenario.find_zone(gateway);
      const double weight = zone != nullptr ? zone->weight : 1;
      const double load = loads_.contains(gateway) ? loads_.at(gateway) : 0;
      total_weight += weight;
      total_load += load;
      max_level = std::max(max_level, load / weight);
    }
  }
  return total_load > 0 ? max_level * total_weight / total_load : 1;
}

}  // namespace mpdgram::checker
