#pragma once

#include <optional>

#include "core/wire/control_options.h"

namespace mpdgram::endpoint {

/// Builds a robot's HealthReports for one connection. A connection without faults sends none.
class HealthReportBuilder {
 public:
  /// Returns a report if one is due and differs from the previous one. It reads `paths` and the
  /// refusals of `state`. `gap_count` counts the incoming datagrams that were lost or late.
  [[nodiscard]] std::optional<wire::HealthReport> poll_report(TimePoint now,
                                                              const ConnectionStatistics& state,
                                                              std::uint64_t gap_count,
                                                              bool is_peer_overloaded);

 private:
  TimePoint sample_time_ = TimePoint::min();  ///< Of the next sample.
  wire::HealthReport latest_sample_;
  wire::HealthReport latest_report_;
};

/// Returns the counts of `report`.
[[nodiscard]] inline DatagramCounters to_counters(const wire::HealthReport& report) {
  return {.missed = report.missed_count, .refused = report.refused_counts};
}

}  // namespace mpdgram::endpoint
