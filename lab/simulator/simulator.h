#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include <nlohmann/json_fwd.hpp>

#include "base/mechanisms.h"
#include "lab/scenario/scenario.h"
#include "mpdgram/policy.h"
#include "mpdgram/result.h"

namespace mpdgram::simulator {

inline constexpr std::size_t kMaxSimulatorThreads = 256;

struct SimulationOptions {
  TransportPolicy policy;  ///< The scenario replaces its profile and stated clock error.
  Mechanisms mechanisms;
  /// 0: as many as the scenario can use. The report does not depend on it.
  std::size_t thread_count = 0;
  /// If set, called about once per simulated second with the completed fraction of the run.
  std::function<void(double)> progress_callback;
  /// If set, `listing_callback` receives the history of this robot as text. The robot must exist.
  std::optional<std::uint32_t> listed_robot;
  std::function<void(const std::string&)> listing_callback;
};

/// Fails if the history of `scenario` would not fit the memory of this machine.
[[nodiscard]] Result<void> check_history_size(const scenario::Scenario& scenario);

/// Runs `scenario` in virtual time on the real protocol core, and returns the checker's report.
/// Equal arguments give equal reports.
[[nodiscard]] Result<nlohmann::ordered_json> simulate_scenario(const scenario::Scenario& scenario,
                                                               const SimulationOptions& options);

}  // namespace mpdgram::simulator
