#pragma once

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "lab/checker/report.h"
#include "lab/simulator/simulator.h"

namespace mpdgram::simulator {

inline constexpr double kPromisedRatio = 0.99;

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

}  // namespace mpdgram::simulator
