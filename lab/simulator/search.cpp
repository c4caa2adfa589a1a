#include "lab/simulator/search.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <tuple>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "lab/scenario/loader.h"
#include "lab/simulator/capacity_scenario.h"
#include "lab/simulator/simulator.h"
#include "lab/simulator/takeover_scenario.h"
#include "lab/simulator/zone_scenario.h"
#include "runtime/io/parallel.h"

namespace mpdgram::simulator {
namespace {

using Json = nlohmann::ordered_json;

/// Traffic has recovered if this share of the last second's offers is delivered. One stalled flow
/// direction of one robot is enough to miss it.
constexpr double kMinRecoveredRatio = 0.99;
constexpr std::ptrdiff_t kIntervalsPerSecond = 10;
/// The documented 4 s from the transmission, and a margin for a process that lacks CPU time.
constexpr double kMaxOutcomeDelayMs = 4500;

/// The guarantee is a mean. Misses come in groups, such as a frame, so their count has about
/// kMissGroupSize times the variance of independent ones.
constexpr double kGuaranteedMissRatio = 0.01;
constexpr double kMissGroupSize = 10;
constexpr double kMaxStandardDeviations = 3;

DeliveryCounts read_counts(const Json& object) {
  return {object.at("offered"), object.at("delivered")};
}

std::string describe_failure(const Json& report, const GeneratedScenario& generated) {
  const bool is_recovery_expected = generated.is_recovery_expected;
  if (const Json& examples = report.at("violation_examples"); !examples.empty()) {
    return fmt::format("{}: {}", examples.begin().key(), examples.front().get<std::string>());
  }
  if (const double delay_ms = report.at("outcome_delay_max_ms"); delay_ms > kMaxOutcomeDelayMs) {
    return fmt::format("late outcome: it came {} ms after the deadline", delay_ms);
  }
  if (generated.is_rolling_restart && report.at("takeovers").at("unplanned_resets") > 0) {
    return "a rolling restart caused a reset that is no planned move";
  }
  if (report.contains("takeovers")) {
    const DeliveryCounts counts = read_counts(report.at("takeovers").at("last_second"));
    if (is_recovery_expected && counts.delivered < kMinRecoveredRatio * counts.offered) {
      return fmt::format(
          "no recovery of the takeover: {} of {} datagrams were delivered in the last second",
          counts.delivered, counts.offered);
    }
  }
  return is_recovery_expected ? check_recovery(report) : "";
}

/// Returns true if the robot of `scenario` loses accepted datagrams even if it stays at any
/// one gateway. The checker may then have blamed a planned move for a rare miss that has another
/// cause.
bool misses_without_moves(const scenario::Scenario& scenario) {
  constexpr int kDurationFactor = 3;
  const auto is_drain = [](const scenario::Event& event) {
    return event.kind == scenario::EventKind::drain && event.gateway;
  };
  if (!std::ranges::all_of(scenario.events, is_drain)) {
    return false;
  }
  return std::ranges::any_of(scenario.events, [&](const scenario::Event& omitted) {
    scenario::Scenario control = scenario;
    control.warmup = scenario.events.front().at;
    control.duration *= kDurationFactor;
    for (scenario::Traffic& flow : control.traffic) {
      flow.stop = control.duration;
    }
    std::erase_if(control.events,
                  [&](const auto& event) { return event.gateway == omitted.gateway; });
    for (scenario::Event& event : control.events) {
      event.at = {};
      event.until.reset();
    }
    const Result<Json> report = simulate_scenario(control, {.thread_count = 1});
    return report && report->at("takeovers").at("accepted_and_lost") > 0;
  });
}

Result<Json> simulate_with_control(const scenario::Scenario& scenario,
                                   const GeneratedScenario& generated) {
  Result<Json> report =
      simulate_scenario(scenario, {.policy = generated.policy, .thread_count = 1});
  if (report && report->at("violation_examples").contains("planned_move_loss") &&
      misses_without_moves(scenario)) {
    report->at("violation_examples").erase("planned_move_loss");
  }
  return report;
}

SearchResult evaluate_scenario(std::uint64_t seed, const GeneratedScenario& generated) {
  const Result<Json> report = scenario::parse_scenario(generated.text, "generated.toml")
                                  .and_then([&](const auto& scenario) {
                                    return simulate_with_control(scenario, generated);
                                  });
  if (!report) {
    return {.seed = seed, .failure = report.error().message};
  }
  SearchResult result{.seed = seed,
                      .datagrams = read_counts(*report),
                      .failure = describe_failure(*report, generated)};
  const auto get_algorithms = [](const TransportPolicy& policy) {
    return std::tuple{policy.scheduler, policy.congestion, policy.reorder};
  };
  if (get_algorithms(generated.policy) == get_algorithms({})) {
    result.steady = read_counts(report->at("promise").at("steady"));
    result.failover = read_counts(report->at("promise").at("failover"));
  }
  if (result.failure.empty()) {
    result.failure = check_on_time_ratio("steady", result.steady);
  }
  if (result.failure.empty() && generated.fitting_ratio) {
    result.failure = check_capacity_use(*report, *generated.fitting_ratio);
  }
  return result;
}

}  // namespace

std::string check_recovery(const Json& report) {
  auto end = report.at("timeline").end();
  // A robot may return to its preferred gateway at any time. Refusals are attributed to that move
  // only if the traffic had recovered a second earlier.
  for (const std::string_view period : {"the last second", "the second before a planned move"}) {
    DeliveryCounts counts;
    double excused_count = 0;
    std::for_each(end - kIntervalsPerSecond, end, [&](const Json& interval) {
      counts += read_counts(interval);
      excused_count += interval.at("refused_in_move").get<double>();
    });
    const bool has_only_takeovers = report.contains("takeovers") && counts.offered == 0;
    if (!has_only_takeovers &&
        counts.delivered <= kMinRecoveredRatio * (counts.offered - excused_count)) {
      return fmt::format("no recovery: {} of {} datagrams were delivered in {}", counts.delivered,
                         counts.offered, period);
    }
    if (counts.delivered >= kMinRecoveredRatio * counts.offered) {
      break;
    }
    end -= kIntervalsPerSecond;
  }
  return {};
}

std::string check_on_time_ratio(std::string_view phase_name, const DeliveryCounts& counts) {
  const double allowed_count = kGuaranteedMissRatio * counts.offered;
  const double margin = kMaxStandardDeviations * std::sqrt(kMissGroupSize * allowed_count);
  if (counts.offered - counts.delivered <= allowed_count + margin) {
    return {};
  }
  return fmt::format("under 99% on time ({}): {} of {} datagrams were delivered", phase_name,
                     counts.delivered, counts.offered);
}

GeneratedScenario generate_search_scenario(const SearchOptions& options, std::uint64_t seed) {
  if (options.has_observers) {
    return generate_observer_scenario(seed);
  }
  return options.has_zones ? generate_zone_scenario(seed)
                           : generate_scenario(seed, options.has_operators);
}

SearchResult simulate_generated_scenario(std::uint64_t seed, bool has_operators) {
  return evaluate_scenario(seed, generate_scenario(seed, has_operators));
}

void search_scenarios(const SearchOptions& options,
                      const std::function<void(const SearchResult&)>& handle_result) {
  std::mutex result_mutex;
  const auto run_scenario = [&](std::size_t index) {
    const std::uint64_t seed = options.first_seed + index;
    const SearchResult result = evaluate_scenario(seed, generate_search_scenario(options, seed));
    const std::scoped_lock lock{result_mutex};
    handle_result(result);
  };
  run_in_parallel(options.scenario_count, run_scenario, options.thread_count);
}

}  // namespace mpdgram::simulator
