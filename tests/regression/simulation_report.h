#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "lab/checker/report.h"
#include "lab/scenario/loader.h"
#include "lab/simulator/simulator.h"

namespace mpdgram::simulator {

inline constexpr double kPromisedRatio = 0.99;
/// 1.9 Mbit/s in three priorities.
inline constexpr std::string_view kMixedTraffic = R"(
  traffic = [{name = "control", priority = "high", rate_pps = 20, size_bytes = 200},
             {name = "sensor", rate_pps = 30},
             {name = "video", priority = "low", rate_pps = 150, burst = 5}])";

/// The report of a simulation, which must have no violation.
class Report {
 public:
  using Json = nlohmann::ordered_json;

  explicit Report(const scenario::Scenario& scenario, const TransportPolicy& policy = {})
      : json_(simulate_scenario(scenario, {.policy = policy, .thread_count = 1}).value()) {
    EXPECT_EQ(checker::count_violations(json_), 0) << checker::format_summary(json_);
  }

  [[nodiscard]] const Json& get_value(const std::string& pointer) const {
    return json_.at(Json::json_pointer{pointer});
  }
  [[nodiscard]] double get_number(const std::string& pointer) const { return get_value(pointer); }
  [[nodiscard]] double get_on_time_ratio(const std::string& traffic = {}) const {
    return get_number((traffic.empty() ? "" : "/traffic/" + traffic) + "/on_time_ratio");
  }

 private:
  Json json_;
};

/// Simulates the scenario whose TOML text is the concatenation of `parts`.
inline Report simulate_parts(std::initializer_list<std::string_view> parts, int seed = 211) {
  std::string text = fmt::format("seed = {}\nclock_offset_ms = 5000\nclock_drift_ppm = 40", seed);
  for (const std::string_view part : parts) {
    text.append("\n").append(part);
  }
  return Report{scenario::parse_scenario(text, "sender.toml").value()};
}

/// Returns the mean of `measure`, which takes a Report, over `seed_count` seeds of `parts`.
template <typename Measure>
double compute_mean(std::initializer_list<std::string_view> parts, int seed_count,
                    Measure measure) {
  double sum = 0;
  for (int seed = 211; seed < 211 + seed_count; ++seed) {
    sum += measure(simulate_parts(parts, seed));
  }
  testing::Test::RecordProperty("mean", std::to_string(sum / seed_count));
  return sum / seed_count;
}

inline double compute_mean_on_time_ratio(std::initializer_list<std::string_view> parts,
                                         int seed_count, const std::string& traffic = {}) {
  return compute_mean(parts, seed_count,
                      [&](const Report& report) { return report.get_on_time_ratio(traffic); });
}

}  // namespace mpdgram::simulator
