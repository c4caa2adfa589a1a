#include "lab/checker/recovery_metrics.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "lab/checker/json_statistics.h"

namespace mpdgram::checker {
namespace {

constexpr std::size_t kSlowestRobotCount = 10;

struct RobotRecovery {
  std::size_t robot = 0;
  Recovery recovery;
};

/// The robots whose gateways have an event at one time.
struct AffectedRobots {
  std::vector<RobotRecovery> recovered;
  std::size_t unrecovered_count = 0;
};

nlohmann::ordered_json describe_recovery(Duration time, AffectedRobots& robots) {
  std::ranges::stable_sort(robots.recovered, std::greater{},
                           [](const RobotRecovery& entry) { return entry.recovery.delay; });
  std::vector<double> delays;
  auto slowest = nlohmann::ordered_json::array();
  for (const auto& [robot, recovery] : robots.recovered) {
    delays.push_back(to_milliseconds(recovery.delay));
    if (slowest.size() < kSlowestRobotCount) {
      slowest.push_back({{"robot", robot}, {"gateway", recovery.gateway}, {"ms", delays.back()}});
    }
  }
  const NamedQuantiles quantiles{{"p50", 0.5}, {"p90", 0.9}, {"p99", 0.99}, {"max", 1}};
  return {{"at_s", to_seconds(time)},
          {"robots", delays.size() + robots.unrecovered_count},
          {"unrecovered", robots.unrecovered_count},
          {"delay_ms", describe_quantiles(delays, quantiles)},
          {"slowest", std::move(slowest)}};
}

}  // namespace

nlohmann::ordered_json list_recoveries(const scenario::Scenario& scenario,
                                       std::span<const RobotTraffic> robots) {
  std::map<Duration, AffectedRobots> robots_by_time;
  for (std::size_t robot = 0; robot < robots.size(); ++robot) {
    // A robot in a planned move is affected by the events of two gateways.
    std::map<Duration, std::optional<Recovery>> recoveries;
    for (const EventCounts& counts : robots[robot].events) {
      if (const scenario::Event& event = scenario.events[counts.event_index]; event.gateway) {
        recoveries[event.at] = counts.recovery;
      }
    }
    for (const auto& [time, recovery] : recoveries) {
      if (recovery) {
        robots_by_time[time].recovered.push_back({robot, *recovery});
      } else {
        ++robots_by_time[time].unrecovered_count;
      }
    }
  }
  auto recoveries = nlohmann::ordered_json::array();
  for (auto& [time, affected_robots] : robots_by_time) {
    recoveries.push_back(describe_recovery(time, affected_robots));
  }
  return recoveries;
}

}  // namespace mpdgram::checker
