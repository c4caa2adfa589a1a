#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include <nlohmann/json_fwd.hpp>

#include "lab/simulator/scenario_generator.h"

namespace mpdgram::simulator {

struct DeliveryCounts {
  std::uint64_t offered = 0;
  std::uint64_t delivered = 0;

  DeliveryCounts& operator+=(const DeliveryCounts& other) {
    offered += other.offered;
    delivered += other.delivered;
    return *this;
  }
};

/// The result of simulating generate_scenario(seed).
struct SearchResult {
  std::uint64_t seed = 0;
  DeliveryCounts datagrams;
  DeliveryCounts steady;    ///< What the on-time guarantee covers, like `failover`.
  DeliveryCounts failover;  ///< Guaranteed only as a mean over scenarios, so not part of `failure`.
  /// Empty unless a guarantee was violated, the run failed, traffic did not recover, or capacity
  /// was misused.
  std::string failure;
};

struct SearchOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t scenario_count = 1000;
  std::size_t thread_count = 0;  ///< 0: one per processor.
  bool has_operators = false;
  bool has_zones = false;      ///< Replaces `has_operators`.
  bool has_observers = false;  ///< Likewise.
};

[[nodiscard]] GeneratedScenario generate_search_scenario(const SearchOptions& options,
                                                         std::uint64_t seed);

/// Describes how `counts`, of the phase `phase_name`, are below 99% by more than chance explains.
/// Returns an empty string if they are not.
[[nodiscard]] std::string check_on_time_ratio(std::string_view phase_name,
                                              const DeliveryCounts& counts);

/// Returns an empty string if the traffic of `report` has recovered by its end.
[[nodiscard]] std::string check_recovery(const nlohmann::ordered_json& report);

[[nodiscard]] SearchResult simulate_generated_scenario(std::uint64_t seed,
                                                       bool has_operators = false);

/// Simulates the scenarios of consecutive seeds. Calls `handle_result` for each as it completes,
/// from one thread at a time.
void search_scenarios(const SearchOptions& options,
                      const std::function<void(const SearchResult&)>& handle_result);

}  // namespace mpdgram::simulator
