#pragma once

// docs/internals/testing.md describes the keys of a report.

#include <cstddef>
#include <cstdint>
#include <string>

#include <nlohmann/json_fwd.hpp>

#include "lab/emulation/network_statistics.h"
#include "lab/history/history.h"
#include "lab/scenario/scenario.h"
#include "mpdgram/policy.h"

namespace mpdgram::checker {

struct Analysis;

struct ReportOptions {
  std::string mode = "sim";  ///< "sim" or "run".
  TransportPolicy policy;
  /// The uncertainty between the true clocks of two hosts. A delivery counts as late only if it is
  /// past the deadline by more than this.
  Duration clock_error{};
  /// 0: one per processor. The report does not depend on it.
  std::size_t thread_count = 0;
};

/// Checks `history` against the transport's guarantees and measures it. Fails if `history` is not
/// from a run of `scenario`.
[[nodiscard]] Result<nlohmann::ordered_json> make_report(
    const scenario::Scenario& scenario, const history::History& history,
    const emulation::NetworkStatistics& network, const ReportOptions& options);

/// The same for a caller that also reads the result of analyze_history.
[[nodiscard]] nlohmann::ordered_json describe_analysis(const scenario::Scenario& scenario,
                                                       const Analysis& analysis,
                                                       const emulation::NetworkStatistics& network,
                                                       const ReportOptions& options);

[[nodiscard]] std::uint64_t count_violations(const nlohmann::ordered_json& report);

/// Returns the main figures of `report` as lines of text.
[[nodiscard]] std::string format_summary(const nlohmann::ordered_json& report);

}  // namespace mpdgram::checker
