#pragma once

// The part of a JSON report that the HTML page shows. An empty optional is a null in the report.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/report/chart.h"
#include "mpdgram/result.h"

namespace mpdgram::report {

struct TrafficResult {
  std::string name;
  std::uint64_t offered_count = 0;
  std::optional<double> on_time_ratio;
  std::optional<double> complete_burst_ratio;
  std::optional<double> p50_latency_ms;
  std::optional<double> p99_latency_ms;
};

struct EventResult {
  Marker marker;
  std::optional<double> first_500ms_on_time_ratio;
  std::optional<double> later_on_time_ratio;
};

struct RunReport {
  std::string file_name;
  std::string scenario;
  std::string setup;  ///< Mode, size, seed and policies.
  double duration_s = 0;
  double deadline_ms = 0;
  bool is_valid = true;
  std::map<std::string, std::uint64_t> violations;
  TrafficResult total;
  std::optional<double> longest_gap_ms;
  std::optional<double> wire_overhead_ratio;
  std::vector<TrafficResult> traffic;
  std::vector<EventResult> events;

  std::vector<Series> on_time_percent;
  std::vector<Series> latency_distribution;
  std::vector<Series> path_rates_mbps;
  std::vector<Series> queue_delays_ms;
};

[[nodiscard]] Result<RunReport> load_run_report(const std::filesystem::path& path);

}  // namespace mpdgram::report
