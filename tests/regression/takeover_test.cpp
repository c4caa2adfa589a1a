// Takeovers in virtual time. Report fails a test on any violation.

#include <fmt/format.h>

#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr double kDeadManTimeoutMs = 200;

/// One robot and its operator "alice" exchange 100 datagrams per second, with `tables` added.
Report simulate_takeover(std::string_view tables, std::uint64_t seed = 1) {
  const std::string text = fmt::format(R"(duration_s = 14
gateways = 2
gateway_workers = 2
path = [{{name = "lte", delay_ms = 15}}]
traffic = [{{direction = "down", peer = "operator", priority = "high", rate_pps = 100}},
           {{peer = "operator", rate_pps = 100}}]
[[operator]]
name = "alice"
delay_ms = [2, 45]
{})",
                                       tables);
  return Report{scenario::parse_scenario(text, "takeover.toml", {seed}).value()};
}

TEST(TakeoverScenarioTest, DrainCrashAndPreemptionDoNotStopRobots) {
  const Report report{scenario::load_scenario(MPDGRAM_SCENARIO_DIRECTORY "/takeover.toml").value()};
  EXPECT_EQ(report.get_value("/takeovers/grants"), 5);
  EXPECT_LT(report.get_number("/takeovers/commands/longest_gap_ms/max"), kDeadManTimeoutMs);
}

TEST(TakeoverScenarioTest, PlannedMovesLoseNothingAtAnyDistance) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Report report = simulate_takeover(R"(
[[event]]
at_s = 3
until_s = 6
gateway = 0
action = "drain"
[[event]]
at_s = 9
gateway = 1
action = "drain")",
                                            seed);
    EXPECT_GE(report.get_value("/takeovers/planned_moves"), 1) << seed;
    EXPECT_EQ(report.get_value("/takeovers/commands/on_time_ratio"), 1) << seed;
    EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1) << seed;
  }
}

TEST(TakeoverScenarioTest, ForwardedOutcomeCrossesBothLegsBesideDeliveredOneAndMoves) {
  for (int seed = 1; seed <= 5; ++seed) {
    const Report report = simulate_parts({R"(
      duration_s = 12
      gateways = 2
      gateway_workers = 2
      path = [{name = "lte", delay_ms = 15}]
      operator = [{name = "alice", delay_ms = [2, 45]}]
      event = [{at_s = 5, gateway = 0, action = "drain"}]
      traffic = [{direction = "down", peer = "operator", rate_pps = 100, plain_socket = true},
                 {direction = "down", peer = "operator", rate_pps = 100},
                 {peer = "operator", rate_pps = 1000, size_bytes = 200, plain_socket = true},
                 {peer = "operator", rate_pps = 1000, size_bytes = 200}])"},
                                         seed);
    for (const std::string direction : {"/takeovers/commands", "/takeovers/uplink"}) {
      EXPECT_EQ(report.get_value(direction + "/on_time_ratio"), 1) << seed;
      EXPECT_NEAR(report.get_number(direction + "/forwarded"),
                  report.get_number(direction + "/offered") / 2, 2)
          << direction << ", seed " << seed;
    }
  }
}

TEST(TakeoverScenarioTest, LongMessagesDelayNoControlOnEitherLeg) {
  for (const std::string_view direction : {"up", "down"}) {
    const std::string text = fmt::format(R"(duration_s = 8
path = [{{name = "lte", delay_ms = 30, rate_mbps = 8}}]
operator = [{{name = "alice", delay_ms = 30, rate_mbps = 6}}]
traffic = [{{direction = "down", peer = "operator", rate_pps = 100, size_bytes = 200}},
           {{peer = "operator", rate_pps = 100, size_bytes = 1000, burst = 3}},
           {{direction = "{0}", peer = "operator", rate_pps = 1, size_bytes = 250000, lifetime_ms = 2000}},
           {{direction = "{0}", peer = "operator", rate_pps = 2, size_bytes = 20000, lifetime_ms = 1000}}])",
                                         direction);
    const Report report{scenario::parse_scenario(text, "messages.toml").value()};
    EXPECT_EQ(report.get_value("/takeovers/commands/on_time_ratio"), 1) << direction;
    EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1) << direction;
  }
}

// The messages delay feedback, which alarms the robots, and their sparse datagrams.
TEST(TakeoverScenarioTest, FalseFailoverAlarmLosesNoCommand) {
  const Report report{scenario::parse_scenario(R"(duration_s = 8
robots = 12
gateways = 2
path = [{name = "lte", delay_ms = [6, 25], jitter_ms = 3, rate_mbps = 10}]
operator = [{name = "alice", robots = [0, 12], delay_ms = [7, 12]}]
traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 280, size_bytes = 1000},
           {peer = "operator", rate_pps = 31, size_bytes = 1000, burst = 4},
           {direction = "down", peer = "operator", rate_pps = 3.2, size_bytes = 80000, lifetime_ms = 1600},
           {peer = "operator", rate_pps = 3.4, size_bytes = 115000, lifetime_ms = 1200}])",
                                               "alarm.toml")
                          .value()};
  EXPECT_EQ(report.get_value("/takeovers/commands/on_time_ratio"), 1);
}

TEST(TakeoverScenarioTest, PreemptedOperatorStaysOutAfterOutageAndRestartOfRobot) {
  const Report report = simulate_takeover(R"(
[[operator]]
name = "sue"
supervisor = true
start_s = 3
[[event]]
at_s = 2.5
until_s = 9
operator = "alice"
state = "blackhole"
[[event]]
at_s = 5
operator = "sue"
action = "drain"
[[event]]
at_s = 6
until_s = 7
action = "kill")");
  EXPECT_EQ(report.get_value("/takeovers/grants"), 2);
}

TEST(TakeoverScenarioTest, WaitingOperatorDoesNotDisplaceHolderAfterRestartOrOutage) {
  const Report report = simulate_takeover(R"(
[[operator]]
name = "nearer"
start_s = 1
timeout_s = 60
[[event]]
at_s = 2
until_s = 2.5
action = "kill"
[[event]]
at_s = 5
until_s = 10
path = "lte"
state = "blackhole")");
  EXPECT_GE(report.get_value("/takeovers/last_second/delivered"), 190);
  // Alice's grant, its continuation in the next process, and its renewal after the outage.
  EXPECT_EQ(report.get_value("/takeovers/grants"), 3);
}

TEST(TakeoverScenarioTest, WaitingOperatorDoesNotDisplaceHolderAfterPause) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const Report report = simulate_takeover(fmt::format(R"(
[[operator]]
name = "nearer"
start_s = {}
timeout_s = 60
[[event]]
at_s = 3
until_s = 6.4
action = "pause"
[[event]]
at_s = 9
operator = "nearer"
action = "drain")",
                                                        1 + 0.008 * static_cast<double>(seed)),
                                            seed);
    EXPECT_GE(report.get_value("/takeovers/last_second/delivered"), 190) << seed;
  }
}

TEST(TakeoverScenarioTest, ReportsLossesOnLossyLegsAndAcrossExpiry) {
  const Report report = simulate_takeover(R"(loss_percent = 2
[[event]]
at_s = 3
until_s = 6.3
path = "lte"
state = "blackhole")");
  EXPECT_LT(report.get_number("/takeovers/uplink/on_time_ratio"), 0.8);
  EXPECT_GE(report.get_value("/takeovers/last_second/delivered"), 180);
}

TEST(TakeoverScenarioTest, SupervisorTakesRobotWhoseDownlinkIsFullOfCommands) {
  for (const std::string_view flow :
       {"rate_pps = 1000, size_bytes = 100",
        "rate_pps = 300, burst = 150, size_bytes = 1000, lifetime_ms = 2000"}) {
    const Report report = simulate_parts({fmt::format(R"(duration_s = 7
path = [{{name = "lte", delay_ms = 15, rate_mbps = 1}}]
operator = [{{name = "alice"}}, {{name = "sue", supervisor = true, start_s = 6}}]
traffic = [{{direction = "down", peer = "operator", priority = "high", {}}}]
event = [{{at_s = 6.6, path = "lte", state = "blackhole"}}])",
                                                      flow)});
    EXPECT_EQ(report.get_value("/takeovers/grants"), 2) << flow;
  }
}

TEST(TakeoverScenarioTest, RobotObeysUntilItsOrderlyExit) {
  const auto measure_gap_ms = [](std::string_view action) {
    return simulate_takeover(
               fmt::format("[[event]]\nat_s = 5\nuntil_s = 6.2\naction = '{}'", action))
        .get_number("/takeovers/commands/longest_gap_ms/max");
  };
  EXPECT_LT(measure_gap_ms("drain") + 100, measure_gap_ms("kill"));
}

}  // namespace
}  // namespace mpdgram::simulator
