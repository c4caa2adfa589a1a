#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "mpdgram/policy.h"

namespace mpdgram::simulator {

/// How long a scenario that expects recovery continues after its last fault can end.
inline constexpr double kRecoverySeconds = 8;

struct GeneratedScenario {
  std::string text;  ///< A scenario file. Its first line has the command that runs it.
  TransportPolicy policy;
  /// If true, every fault ends well before the run does, and the paths can carry the traffic.
  bool is_recovery_expected = false;
  std::uint32_t fault_end_s = 0;  ///< No event starts later.
  std::uint32_t gateway_count = 1;
  bool is_rolling_restart = false;
  /// Set for a scenario of generate_capacity_scenario: the share of the datagrams below `high`
  /// priority that the links can certainly deliver on time.
  std::optional<double> fitting_ratio;
};

/// Returns a small scenario with random traffic, links, clocks, policies and faults.
[[nodiscard]] GeneratedScenario generate_fault_scenario(std::uint64_t seed);

/// Returns the search's scenario for `seed`.
[[nodiscard]] GeneratedScenario generate_scenario(std::uint64_t seed, bool has_operators = false);

}  // namespace mpdgram::simulator
