#include "lab/checker/gateway_balance.h"

#include <algorithm>

namespace mpdgram::checker {
namespace {

bool is_running(const Lifecycle& lifecycle, history::ProcessId process, history::TrueTime time) {
  return lifecycle.measure_running_time(process, {time - Duration{1}, time}) > Duration{};
}

}  // namespace

void GatewayBalance::add_robot(const RobotHistory& history, const Lifecycle& lifecycle,
                               history::TrueTime time) {
  const auto newest = std::find_if(
      history.connections.rbegin(), history.connections.rend(), [&](const auto& entry) {
        const ConnectionEnd& end = entry.second.robot;
        return end.process && is_running(lifecycle, *end.process, time) &&
               TimeSpan{end.connect_time, end.reset_time}.contains(time);
      });
  if (newest != history.connections.rend()) {
    ++robot_counts_[newest->first.gateway];
  }
}

void GatewayBalance::merge_with(const GatewayBalance& other) {
  for (const auto& [gateway, count] : other.robot_counts_) {
    robot_counts_[gateway] += count;
  }
}

double GatewayBalance::compute_imbalance(const Lifecycle& lifecycle, std::uint32_t gateway_count,
                                         history::TrueTime time) const {
  double running_count = 0;
  double total_count = 0;
  double max_count = 0;
  for (std::uint32_t gateway = 0; gateway < gateway_count; ++gateway) {
    if (is_running(lifecycle,
                   lifecycle.find_incarnation(history::ProcessRole::gateway, gateway, time),
                   time)) {
      const double count =
          robot_counts_.contains(gateway) ? static_cast<double>(robot_counts_.at(gateway)) : 0;
      ++running_count;
      total_count += count;
      max_count = std::max(max_count, count);
    }
  }
  return total_count > 0 ? max_count * running_count / total_count : 1;
}

}  // namespace mpdgram::checker
