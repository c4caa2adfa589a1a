#pragma once

#include <cstdint>
#include <vector>

#include "lab/checker/bystander_metrics.h"
#include "lab/checker/connection_metrics.h"
#include "lab/checker/gateway_balance.h"
#include "lab/checker/report.h"
#include "lab/checker/takeover_metrics.h"
#include "lab/checker/traffic_metrics.h"
#include "lab/checker/violations.h"

namespace mpdgram::checker {

/// What the checker found in the histories of a range of robots.
struct RobotAnalysis {
  explicit RobotAnalysis(const scenario::Scenario& scenario)
      : totals(scenario), bystanders(scenario) {}

  Violations violations;
  TrafficTotals totals;
  ConnectionMetrics connections;
  TakeoverMetrics takeovers;
  BystanderMetrics bystanders;
  std::vector<RobotTraffic> robots;
  GatewayBalance balance;        ///< When the traffic ends.
  Duration max_outcome_delay{};  ///< From a deadline to its outcome, in the sender's running time.
};

/// The sum of the StatisticsRecords of one role in one kStatisticsInterval.
struct PathSamples {
  std::uint64_t path_count = 0;
  std::uint64_t shared_bottleneck_path_count = 0;
};

struct SampledStatistics {
  std::uint64_t expired_count = 0;  ///< After the warmup.
  std::vector<PerRole<PathSamples>> timeline;
};

struct Analysis {
  RobotAnalysis fleet;
  SampledStatistics statistics;
  std::vector<history::ProcessId> crashed_processes;
  double gateway_imbalance = 1;
  double gateway_load_imbalance = 1;
};

[[nodiscard]] Result<Analysis> analyze_history(const scenario::Scenario& scenario,
                                               const history::History& history,
                                               const ReportOptions& options);

}  // namespace mpdgram::checker
