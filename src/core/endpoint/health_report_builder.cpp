#include "core/endpoint/health_report_builder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/connection/path_name.h"

namespace mpdgram::endpoint {
namespace {

constexpr Duration kHealthSampleInterval = std::chrono::seconds{1};
/// All robots of an overloaded gateway refuse datagrams, and their reports add to its load.
constexpr Duration kOverloadSampleInterval = std::chrono::seconds{4};

const wire::UplinkFault* find_fault(const wire::HealthReport& report, std::uint16_t subflow_id) {
  const auto fault = std::ranges::find(report.faults, subflow_id, &wire::UplinkFault::subflow_id);
  return fault == report.faults.end() ? nullptr : &*fault;
}

bool lacks_subflow(const PathStatistics& path) {
  return path.status == PathStatus::joining || path.status == PathStatus::link_down ||
         path.status == PathStatus::no_route || path.status == PathStatus::socket_error;
}

void add_unjoined_path(const std::string& entry, wire::HealthReport& report) {
  auto& names = report.unjoined_paths;
  if (names.size() + entry.size() < names.capacity()) {
    names.insert(names.end(), entry.begin(), entry.end());
    names.push_back('\n');
  }
}

/// A path that lacks its subflow in only one sample is in an ordinary join, and is not reported.
void add_unjoined_paths(const ConnectionStatistics& state, const wire::HealthReport& previous,
                        wire::HealthReport& sample, wire::HealthReport& report) {
  for (const PathStatistics& path : state.paths) {
    if (lacks_subflow(path)) {
      const std::string name = connection::sanitize_path_name(path.name);
      const std::string entry =
          path.status == PathStatus::link_down ? connection::kLinkDownPrefix + name : name;
      add_unjoined_path(entry, sample);
      if (std::ranges::count(connection::list_unjoined_paths(previous), entry) > 0) {
        add_unjoined_path(entry, report);
      }
    }
  }
}

}  // namespace

std::optional<wire::HealthReport> HealthReportBuilder::poll_report(
    TimePoint now, const ConnectionStatistics& state, std::uint64_t gap_count,
    bool is_peer_overloaded) {
  if (now < sample_time_) {
    return std::nullopt;
  }
  sample_time_ = now + (is_peer_overloaded ? kOverloadSampleInterval : kHealthSampleInterval);
  wire::HealthReport sample{gap_count, state.datagrams.refused};
  wire::HealthReport report = sample;
  // Without a working path, the report would arrive only after the outage.
  const bool has_working_path =
      std::ranges::count(state.paths, PathStatus::active, &PathStatistics::status) > 0;
  add_unjoined_paths(state, latest_sample_, sample, report);
  for (const PathStatistics& path : state.paths) {
    const wire::UplinkFault* const previous = find_fault(latest_sample_, path.subflow_id);
    if (path.status == PathStatus::slow || path.status == PathStatus::lossy) {
      sample.faults.push_back({path.subflow_id, path.status,
                               static_cast<std::uint8_t>(std::lround(100 * path.loss_ratio))});
    } else if (previous != nullptr &&
               (path.status == PathStatus::suspect || path.status == PathStatus::failed)) {
      sample.faults.push_back(*previous);  // A lossy path has these states from time to time.
    } else if (path.status == PathStatus::failed && has_working_path) {
      sample.faults.push_back({path.subflow_id, PathStatus::failed});
    } else {
      continue;
    }
    // Loss or delay in only one sample is a burst.
    if (previous != nullptr || path.status == PathStatus::failed) {
      report.faults.push_back(sample.faults.back());
    }
  }
  latest_sample_ = sample;
  return std::exchange(latest_report_, report) != report ? std::optional{report} : std::nullopt;
}

}  // namespace mpdgram::endpoint
