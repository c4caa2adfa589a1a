// A fleet reaches a balance, and then comes to rest.

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "known_issues/expected_failure.h"
#include "lab/checker/report.h"
#include "lab/scenario/loader.h"
#include "lab/simulator/simulator.h"

namespace mpdgram::simulator {
namespace {

/// 60 robots send 100 datagrams per second each to three gateways, over lossless paths.
nlohmann::ordered_json simulate_three_gateways(std::string_view keys) {
  const std::string text = fmt::format(R"(
    robots = 60
    gateways = 3
    traffic = [{{rate_pps = 100, burst = 2}}]
    path = [{{name = "a", delay_ms = 12}}, {{name = "b", delay_ms = 20}}]
    {})",
                                       keys);
  auto report =
      simulate_scenario(scenario::parse_scenario(text, "ingress.toml").value(), {.thread_count = 1})
          .value();
  EXPECT_EQ(checker::count_violations(report), 0) << checker::format_summary(report);
  return report;
}

TEST(FleetRecoveryTest, RobotsLeaveGatewaysWhoseIngressIsCongested) {
  auto report = simulate_three_gateways(R"(
    duration_s = 20
    warmup_s = 16
    gateway_ingress_pps = 3200
    event = [{at_s = 0, until_s = 3, gateway = 0, action = "kill"}])");
  EXPECT_GT(report["timeline"][40]["refused"], 0);
  EXPECT_GE(report["on_time_ratio"], 0.99);
  EXPECT_LE(report["gateway_load_imbalance"], 1.3);
}

TEST(FleetRecoveryTest, GatewayWithIngressQueueShedsItsSurplusAndDoesNotRefill) {
  double ratio_sum = 0;
  for (const int seed : {1, 2}) {
    const std::string_view keys = R"(
      duration_s = 14
      warmup_s = 8
      gateway_workers = 4
      event = [{at_s = 3, gateway = 0, ingress_pps = 1900}])";
    auto report = simulate_three_gateways(fmt::format("seed = {}{}", seed, keys));
    ratio_sum += report["on_time_ratio"].get<double>();
  }
  EXPECT_GE(ratio_sum / 2, 0.985);
}

TEST(FleetRecoveryTest, RobotsSoonLeaveGatewayWithShortIngressQueue) {
  auto report = simulate_three_gateways(R"(
    seed = 4
    duration_s = 12
    warmup_s = 9
    gateway_workers = 4
    event = [{at_s = 3, gateway = 0, ingress_pps = 2000}])");
  const double ratio = report["on_time_ratio"];
  ASSERT_GE(ratio, 0.8);
  expect_known_issue("Robots leave a gateway with a short queue before it slowly", ratio >= 0.99,
                     fmt::format("{:.3f} is on time from 6 s after the onset", ratio));
}

TEST(FleetRecoveryTest, GatewaysThatAllHaveIngressQueuesDoNotOverloadEachOther) {
  auto report = simulate_three_gateways(R"(
    seed = 4
    duration_s = 12
    gateway_ingress_pps = 1600)");
  EXPECT_GE(report["on_time_ratio"], 0.58);
}

TEST(FleetRecoveryTest, SurvivorsWithIngressLimitKeepTheirOwnRobotsOnTime) {
  auto report = simulate_three_gateways(R"(
    duration_s = 6
    gateway_ingress_pps = 4500
    event = [{at_s = 4, gateway = 0, action = "kill"}])");
  ASSERT_GE(report["events"][0]["on_time_ratio"], 0.9);
  const double ratio = report["bystanders"]["worst_100ms_on_time_ratio"]["other"];
  expect_known_issue("A failover overloads a packet limit before a gateway", ratio >= 0.99,
                     fmt::format("{:.3f} of the worst 100 ms is on time", ratio));
}

TEST(FleetRecoveryTest, ObserversDoNotKeepRobotsMoving) {
  const auto scenario = scenario::parse_scenario(R"(
    duration_s = 40
    robots = 10
    gateways = 2
    path = [{name = "a", delay_ms = 14}]
    operator = [{name = "first", robots = [0, 1], observer = true},
                {name = "second", robots = [0, 1], observer = true}]
    traffic = [{peer = "operator", robots = [0, 1], rate_pps = 150, burst = 5}, {rate_pps = 2}])",
                                                 "observers.toml");
  auto report = simulate_scenario(scenario.value(), {.thread_count = 1}).value();
  EXPECT_GT(report["takeovers"]["observed"]["delivered"], 10'000);
  EXPECT_LT(report["resets"]["robot"]["drained"], 10);
}

}  // namespace
}  // namespace mpdgram::simulator
