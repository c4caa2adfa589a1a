#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

namespace mpdgram::lab {

/// The result of simulating generate_scenario(seed).
struct SearchResult {
  std::uint64_t seed = 0;
  std::uint64_t offered_count = 0;
  std::uint64_t delivered_count = 0;
  /// Empty unless a guarantee was violated, the run failed, or traffic did not recover.
  std::string failure;
};

struct SearchOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t scenario_count = 1000;
  std::size_t thread_count = 0;  ///< 0: one per processor.
};

[[nodiscard]] SearchResult simulate_generated_scenario(std::uint64_t seed);

/// Simulates the scenarios of consecutive seeds. Calls `handle_result` for each as it completes,
/// from one thread at a time.
void search_scenarios(const SearchOptions& options,
                      const std::function<void(const SearchResult&)>& handle_result);

}  // namespace mpdgram::lab
