#include "lab/simulator/search.h"

#include <algorithm>
#include <mutex>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "lab/scenario/loader.h"
#include "lab/simulator/scenario_generator.h"
#include "lab/simulator/simulator.h"
#include "runtime/io/parallel.h"

namespace mpdgram::lab {
namespace {

using Json = nlohmann::ordered_json;

/// Traffic has recovered if this share of the last second's offers is delivered. One stalled flow
/// direction of one robot is enough to miss it.
constexpr double kMinRecoveredRatio = 0.99;
constexpr std::ptrdiff_t kIntervalsPerSecond = 10;

std::string describe_failure(const Json& report, bool is_recovery_expected) {
  if (const Json& examples = report.at("violation_examples"); !examples.empty()) {
    return fmt::format("{}: {}", examples.begin().key(), examples.front().get<std::string>());
  }
  const Json& timeline = report.at("timeline");
  double offered_count = 0;
  double delivered_count = 0;
  std::for_each(timeline.end() - kIntervalsPerSecond, timeline.end(), [&](const Json& interval) {
    offered_count += interval.at("offered").get<double>();
    delivered_count += interval.at("delivered").get<double>();
  });
  if (is_recovery_expected && delivered_count <= kMinRecoveredRatio * offered_count) {
    return fmt::format("no recovery: {} of {} datagrams were delivered in the last second",
                       delivered_count, offered_count);
  }
  return {};
}

}  // namespace

SearchResult simulate_generated_scenario(std::uint64_t seed) {
  const GeneratedScenario generated = generate_scenario(seed);
  const Result<Json> report =
      scenario::parse_scenario(generated.text, "generated.toml")
          .and_then([&](const auto& scenario) {
            return simulate_scenario(scenario, {.policy = generated.policy, .thread_count = 1});
          });
  if (!report) {
    return {.seed = seed, .failure = report.error().message};
  }
  return {seed, report->at("offered"), report->at("delivered"),
          describe_failure(*report, generated.is_recovery_expected)};
}

void search_scenarios(const SearchOptions& options,
                      const std::function<void(const SearchResult&)>& handle_result) {
  std::mutex result_mutex;
  const auto run_scenario = [&](std::size_t index) {
    const SearchResult result = simulate_generated_scenario(options.first_seed + index);
    const std::scoped_lock lock{result_mutex};
    handle_result(result);
  };
  run_in_parallel(options.scenario_count, run_scenario, options.thread_count);
}

}  // namespace mpdgram::lab
