// Load control in closed loop, on simulated gateways with the CPU time for about 20 robots.

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "known_issues/expected_failure.h"
#include "lab/checker/report.h"
#include "lab/scenario/loader.h"
#include "lab/simulator/simulator.h"

namespace mpdgram::simulator {
namespace {

using Json = nlohmann::ordered_json;

struct FleetOptions {
  std::string_view keys;
  int peak_video_pps = 180;
  int peak_control_pps = 20;
};

/// 15 robots send 200 datagrams per second throughout, and the others from 1 s to 8 s.
Json simulate_fleet(int robot_count, const FleetOptions& options = {}) {
  const std::string text =
      fmt::format(R"(
    duration_s = 10
    warmup_s = 3
    robots = {0}
    gateway_capacity_pps = 5500
    group = [{{robots = [0, 1], driven = true}}]
    path = [{{name = "a", delay_ms = [10, 20]}}, {{name = "b", delay_ms = [20, 30]}}]
    traffic = [
      {{name = "control", priority = "high", rate_pps = 20, robots = [0, 15]}},
      {{name = "video", priority = "low", rate_pps = 180, burst = 6, robots = [0, 15]}},
      {{name = "peak-control", priority = "high", rate_pps = {3}, robots = [15, {0}], start_s = 1, stop_s = 8}},
      {{priority = "low", rate_pps = {1}, burst = 6, robots = [15, {0}], start_s = 1, stop_s = 8}},
    ]
    {2})",
                  robot_count, options.peak_video_pps, options.keys, options.peak_control_pps);
  Json report = simulate_scenario(scenario::parse_scenario(text, "overload.toml").value(),
                                  {.thread_count = 1})
                    .value();
  EXPECT_EQ(checker::count_violations(report), 0) << checker::format_summary(report);
  return report;
}

/// Returns the mean of the timeline's `key` per second.
double get_rate(const Json& report, const char* key, int start_s, int end_s) {
  double count = 0;
  for (int index = 10 * start_s; index < 10 * end_s; ++index) {
    count += report["timeline"][index][key].get<double>();
  }
  return count / (end_s - start_s);
}

TEST(GatewayLoadTest, KeepsGoodputControlTrafficAndDrivenRobotsAndRecoversWithinOneSecond) {
  const double peak_goodput = get_rate(simulate_fleet(26), "delivered", 3, 8);
  ASSERT_GT(peak_goodput, 4000);
  for (const auto& [load, min_goodput_ratio] : {std::pair{2, 0.9}, std::pair{5, 0.75}}) {
    SCOPED_TRACE(load);
    Json report = simulate_fleet(static_cast<int>(load * peak_goodput / 200));
    EXPECT_GE(get_rate(report, "delivered", 3, 8), min_goodput_ratio * peak_goodput);
    EXPECT_GE(report["traffic"]["control"]["on_time_ratio"], 0.99);
    EXPECT_GE(report["groups"][0]["on_time_ratio"], 0.99);
    EXPECT_GE(get_rate(report, "delivered", 9, 10), 0.99 * get_rate(report, "offered", 9, 10));
  }
}

TEST(GatewayLoadTest, DegradesVideoEvenlyAndMovesNobodyIfNoGatewayHasSpareCapacity) {
  constexpr int kSeedCount = 6;
  std::string misses;
  double index_sum = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const std::string keys = fmt::format(R"(seed = {}
      gateways = 2
      event = [{{at_s = 2, gateway = 0, robots = [1, 100]}}, {{at_s = 8, gateway = 0, robots = [1, 100]}}])",
                                         seed);
    const Json events = simulate_fleet(100, {.keys = keys})["events"];
    const double jain_index = events[0]["jain_index"];
    const int moved_count =
        std::abs(events[1]["affected_robots"].get<int>() - events[0]["affected_robots"].get<int>());
    EXPECT_LT(events[0]["on_time_ratio"], 0.7) << seed;
    EXPECT_LE(moved_count, 3) << seed;
    EXPECT_GE(jain_index, 0.96) << seed;
    index_sum += jain_index;
    if (jain_index < 0.99 || moved_count > 0) {
      misses += fmt::format("seed {}: index {:.4f}, {} moved; ", seed, jain_index, moved_count);
    }
  }
  EXPECT_GE(index_sum / kSeedCount, 0.98);
  expect_known_issue("Overloaded gateways share their capacity slightly unevenly", misses.empty(),
                     misses);
}

TEST(GatewayLoadTest, FloodingRobotDoesNotHurtTheOthers) {
  Json report = simulate_fleet(16, {.peak_video_pps = 20'000});
  EXPECT_GE(report["traffic"]["control"]["on_time_ratio"], 0.99);
  EXPECT_GE(report["traffic"]["video"]["on_time_ratio"], 0.99);
  EXPECT_GE(report["traffic"]["peak-control"]["on_time_ratio"], 0.99);
}

TEST(GatewayLoadTest, RobotOverItsPacketLimitKeepsItsControlTrafficWithoutOverload) {
  const auto parsed = scenario::parse_scenario(R"(
    duration_s = 2
    warmup_s = 1
    robots = 2
    path = [{name = "a", delay_ms = 1}]
    traffic = [
      {name = "control", priority = "high", rate_pps = 1000, size_bytes = 100},
      {name = "flood", priority = "low", rate_pps = 60000, burst = 10, size_bytes = 100, robots = [0, 1]},
    ])",
                                               "flood.toml");
  Json report = simulate_scenario(parsed.value(), {.thread_count = 1}).value();
  EXPECT_GE(report["traffic"]["control"]["on_time_ratio"], 0.999);
  EXPECT_GE(report["sent_on_time_ratio"], 0.999);
  EXPECT_GE(report["traffic"]["flood"]["on_time_ratio"], 0.3);
}

TEST(GatewayLoadTest, DrivenRobotsComeFirstIfControlAloneExceedsTheCapacity) {
  Json report = simulate_fleet(65, {.peak_control_pps = 300});
  EXPECT_GE(report["groups"][0]["on_time_ratio"], 0.99);
  // These robots send less control than the fair share.
  EXPECT_GE(report["traffic"]["control"]["on_time_ratio"], 0.99);
  EXPECT_GE(get_rate(report, "delivered", 4, 8), 3500);
  EXPECT_GE(get_rate(report, "delivered", 9, 10), 0.99 * get_rate(report, "offered", 9, 10));
}

TEST(GatewayLoadTest, SlowGatewayShedsRobotsToOneWithSpareCapacity) {
  Json report = simulate_fleet(40, {R"(gateways = 2
    event = [{at_s = 0, gateway = 0, capacity_pps = 2500},
             {at_s = 0, gateway = 1, capacity_pps = 20000}])"});
  EXPECT_LT(get_rate(report, "delivered", 1, 2), 0.95 * get_rate(report, "offered", 1, 2));
  EXPECT_GE(get_rate(report, "delivered", 7, 8), 0.99 * get_rate(report, "offered", 7, 8));
}

TEST(GatewayLoadTest, FailoverOntoBusyGatewayCostsAtMost300Milliseconds) {
  const auto get_max_loss_count = [](int capacity_pps) -> int {
    const std::string text = fmt::format(R"(
      duration_s = 6
      warmup_s = 3
      robots = 32
      gateways = 2
      gateway_capacity_pps = {}
      path = [{{name = "a", delay_ms = 15}}, {{name = "b", delay_ms = 35}}]
      traffic = [{{name = "control", priority = "high", rate_pps = 20}}, {{priority = "low", rate_pps = 180, burst = 6}}]
      event = [{{at_s = 4, gateway = 0, action = "kill"}}])",
                                         capacity_pps);
    return simulate_scenario(scenario::parse_scenario(text, "failover.toml").value(),
                             {.thread_count = 1})
        .value()["events"][0]["max_lost_per_robot"];
  };
  ASSERT_LE(get_max_loss_count(1'000'000), 60);
  const int loss_count = get_max_loss_count(9000);
  expect_known_issue("A failover or a pause costs more at a busy gateway", loss_count <= 60,
                     fmt::format("a robot lost {} datagrams", loss_count));
}

TEST(GatewayLoadTest, StallIsNoOverload) {
  Json report = simulate_fleet(16, {R"(event = [
    {at_s = 0, gateway = 0, capacity_pps = 8000},
    {at_s = 4, until_s = 4.08, gateway = 0, action = "pause"},
    {at_s = 5, until_s = 5.08, gateway = 0, action = "pause"}])"});
  EXPECT_EQ(report["refused"], 0);
  EXPECT_GE(report["on_time_ratio"], 0.99);
}

/// Returns the on-time ratio over 3 s of 200 robots at 5 datagrams per second.
double simulate_stall(double pause_s) {
  const std::string text = fmt::format(R"(
    duration_s = 7
    warmup_s = 4
    robots = 200
    gateway_capacity_pps = 8000
    path = [{{name = "a", delay_ms = 1}}, {{name = "b", delay_ms = 1}}]
    traffic = [{{priority = "low", rate_pps = 5}}]
    event = [{{at_s = 5, until_s = {}, gateway = 0, action = "pause"}}])",
                                       5 + pause_s);
  return simulate_scenario(scenario::parse_scenario(text, "stall.toml").value(),
                           {.thread_count = 1})
      .value()["on_time_ratio"];
}

TEST(GatewayLoadTest, RetriesOfSparseSendersDoNotProlongStall) {
  EXPECT_GE(simulate_stall(0.06), 0.99);
}

TEST(GatewayLoadTest, OwnReportsAndProbesDoNotProlongStall) {
  EXPECT_GE(simulate_stall(0.1), 0.99);
  EXPECT_GE(simulate_stall(0.4), 0.72);
}

}  // namespace
}  // namespace mpdgram::simulator
