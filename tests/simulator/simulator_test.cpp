#include "lab/simulator/simulator.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "lab/checker/report.h"
#include "lab/scenario/loader.h"
#include "lab/simulator/simulated_clock.h"

namespace mpdgram::simulator {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

/// Six robots offer 100 datagrams per second each for 3 s over two lossless paths.
constexpr std::string_view kBaseScenario = R"(
duration_s = 3
warmup_s = 0
robots = 6
gateways = 2
clock_offset_ms = 60000
clock_drift_ppm = 250
bottleneck = [{name = "backhaul", rate_mbps = 100}]
path = [{name = "a", delay_ms = 15, jitter_ms = 2}, {name = "b", delay_ms = 30, via = ["backhaul"]}]
[[traffic]]
name = "sensor"
rate_pps = 100
)";

Json simulate_text(std::string_view tables, std::size_t thread_count = 1, std::uint64_t seed = 1) {
  const auto report = scenario::parse_scenario(fmt::format("{}{}", kBaseScenario, tables),
                                               "test.toml", {.seed = seed})
                          .and_then([&](const scenario::Scenario& parsed) {
                            return simulate_scenario(parsed, {.thread_count = thread_count});
                          });
  if (!report) {
    throw std::runtime_error{report.error().message};
  }
  EXPECT_EQ(checker::count_violations(*report), 0) << checker::format_summary(*report);
  return *report;
}

std::string make_fault(std::string_view target, std::string_view action) {
  return fmt::format("[[event]]\nat_s = 1\nuntil_s = 2\n{}\naction = '{}'\n", target, action);
}

TEST(SimulatorTest, DeliversBothDirectionsWithPathDelay) {
  Json report = simulate_text("[[traffic]]\nname = 'command'\ndirection = 'down'\nrate_pps = 10");
  EXPECT_EQ(report["traffic"]["sensor"]["offered"], 1800);
  EXPECT_EQ(report["traffic"]["command"]["offered"], 180);
  EXPECT_GE(report["on_time_ratio"], 0.99);
  EXPECT_GE(report["latency_quantiles"][0]["latency_ms"], 15);
  EXPECT_LE(report["latency_ms"]["p50"], 35);
}

TEST(SimulatorTest, GivesEachWorkerItsOwnRobotsAndProcessor) {
  const auto simulate_workers = [](int worker_count) {
    const auto parsed = scenario::parse_scenario(
        fmt::format("duration_s = 4\nrobots = 24\ngateway_workers = {}\n"
                    "gateway_capacity_pps = 3500\npath = [{{name = 'a', delay_ms = 15}}]",
                    worker_count),
        "test.toml");
    Json report = simulate_scenario(parsed.value(), {}).value();
    EXPECT_EQ(checker::count_violations(report), 0) << checker::format_summary(report);
    return report["on_time_ratio"].get<double>();
  };
  EXPECT_LT(simulate_workers(1), 0.8);
  EXPECT_GT(simulate_workers(6), 0.99);
}

TEST(SimulatorTest, CountsPacketsWithoutDatagramAsFeedback) {
  Json report = simulate_text("");
  const double sent_count = report["offered"].get<double>() - report["refused"].get<double>();
  const double up_count = report["feedback_packets"]["up"];
  const double down_count = report["feedback_packets"]["down"];
  // A datagram that is offered at the end of the run may be transmitted after it.
  EXPECT_NEAR(report["packets"]["up"], up_count + sent_count, 30);
  EXPECT_EQ(report["packets"]["down"], down_count);
  EXPECT_NEAR(report["feedback_packets_per_datagram"], (up_count + down_count) / sent_count, 0.05);
}

TEST(SimulatorTest, ReportDependsOnSeedButNotOnThreadCount) {
  const std::string faults =
      make_fault("gateway = 0", "kill") + make_fault("robots = [0, 2]", "kill");
  Json report = simulate_text(faults, 1);
  EXPECT_EQ(simulate_text(faults, 3), report);
  EXPECT_NE(simulate_text(faults, 1, 2)["latency_quantiles"], report["latency_quantiles"]);
}

TEST(SimulatorTest, KilledOrPausedRobotDoesNotCatchUp) {
  for (const char* action : {"kill", "pause"}) {
    EXPECT_EQ(simulate_text(make_fault("robots = [0, 2]", action))["offered"], 1600) << action;
  }
}

TEST(SimulatorTest, RobotStartsDuringTraffic) {
  Json report = simulate_text("[[group]]\nrobots = [0, 1]\nstart_s = 2");
  EXPECT_EQ(report["groups"][0]["offered"], 100);
  EXPECT_GT(report["groups"][0]["on_time_ratio"], 0.5);
  EXPECT_LT(report["connect_time_s"], 2);
}

TEST(SimulatorTest, RobotsLeaveKilledOrPausedGatewayWithinOneSecond) {
  for (const char* action : {"kill", "pause"}) {
    Json report = simulate_text(make_fault("gateway = 0", action));
    EXPECT_GT(report["reset_notice_max_ms"], 0) << action;
    EXPECT_LT(report["reconnect_max_ms"], 1000) << action;
  }
}

TEST(SimulatorTest, RecoveryListsRobotsOfKilledGateway) {
  Json report = simulate_text(make_fault("gateway = 0", "kill"));
  ASSERT_EQ(report["recoveries"].size(), 1);
  Json& recovery = report["recoveries"][0];
  EXPECT_EQ(recovery["robots"], report["events"][0]["affected_robots"]);
  EXPECT_EQ(recovery["unrecovered"], 0);
  EXPECT_GT(recovery["delay_ms"]["p50"], 50);
  EXPECT_NEAR(recovery["delay_ms"]["max"], report["reconnect_max_ms"], 0.001);
  EXPECT_EQ(recovery["slowest"][0]["ms"], recovery["delay_ms"]["max"]);
  EXPECT_EQ(recovery["slowest"][0]["gateway"], 1);
}

TEST(SimulatorTest, DrainMovesRobotsWithoutLoss) {
  Json report = simulate_text(make_fault("gateway = 0", "drain"));
  EXPECT_GT(report["events"][0]["affected_robots"], 0);
  EXPECT_EQ(report["gateway_connections"][1], 6);
  EXPECT_GE(report["on_time_ratio"], 0.99);
}

/// Returns the takeover's figures. The operator sends 50 commands per second, and messages with the
/// keys in `message_keys`, and the robot's first gateway has the `events`.
Json simulate_takeover(std::string_view message_keys, std::string_view events) {
  constexpr std::string_view kScenario = R"(
duration_s = 6
warmup_s = 0
gateways = 2
path = [{{name = "a", delay_ms = 33, jitter_ms = 2, rate_mbps = 26}}]
operator = [{{name = "driver", delay_ms = 25}}]
traffic = [
  {{direction = "down", peer = "operator", priority = "high", rate_pps = 50, size_bytes = 300}},
  {{direction = "up", peer = "operator", rate_pps = 50, size_bytes = 500}},
  {{direction = "down", peer = "operator", lifetime_ms = 800, {}}}]
event = [{}]
)";
  const std::string text = fmt::format(kScenario, message_keys, events);
  const Json report =
      simulate_scenario(scenario::parse_scenario(text, "test.toml").value(), {}).value();
  EXPECT_EQ(checker::count_violations(report), 0) << checker::format_summary(report);
  EXPECT_EQ(report["takeovers"]["planned_moves"], 1);
  return report["takeovers"];
}

std::string make_gateway_event(int time_ms, std::string_view action) {
  return fmt::format(R"({{at_s = {}, gateway = 0, action = "{}"}},)", time_ms / 1000.0, action);
}

/// The parameter is a delay in ms.
using DrivenDrainTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Delays, DrivenDrainTest, testing::Range(0, 400, 25));

TEST_P(DrivenDrainTest, LosesNoLongMessageAtAnyPhaseOfItsPeriod) {
  const Json takeovers = simulate_takeover("rate_pps = 2.5, size_bytes = 160000",
                                           make_gateway_event(2000 + GetParam(), "drain"));
  EXPECT_EQ(takeovers["commands"]["on_time_ratio"], 1.0);
}

TEST_P(DrivenDrainTest, CommandsLeaveOldGatewayThatCrashes) {
  const Json takeovers = simulate_takeover(
      "rate_pps = 20, size_bytes = 10000",
      make_gateway_event(2350, "drain") + make_gateway_event(2400 + GetParam(), "kill"));
  EXPECT_LT(takeovers["commands"]["longest_gap_ms"]["max"], 200);
}

TEST(SimulatedClockTest, ConvertsTimeoutToTrueTimeAtWhichItHasExpired) {
  for (const double drift_ppm : {-500.0, 0.0, 333.3}) {
    const SimulatedClock clock{{.offset = -60s, .drift_ppm = drift_ppm}, {}};
    const TimePoint timeout = clock.to_local_time(0s) + 100s;
    const history::TrueTime expiry = clock.to_true_time(timeout);
    EXPECT_NEAR(expiry.count(), 100e9 / (1 + (drift_ppm * 1e-6)), 2);
    EXPECT_GE(clock.to_local_time(expiry), timeout);
    EXPECT_EQ(clock.to_true_time(kNever), history::kEndOfTime);
  }
}

}  // namespace
}  // namespace mpdgram::simulator
