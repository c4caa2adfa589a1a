// Planned moves in virtual time. Report fails a test on any violation, such as a move's loss.

#include <sstream>

#include <fmt/format.h>

#include "known_issues/expected_failure.h"
#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

Report simulate_text(const std::string& text, CongestionKind kind = CongestionKind::delay_target) {
  return Report{scenario::parse_scenario(text, "move.toml").value(), {.congestion = kind}};
}

/// Ten robots offer twice what `network` carries. Returns the datagrams that were sent in vain.
double count_wasted_datagrams(std::string_view network, std::string_view events) {
  const Report report = simulate_text(fmt::format(R"(duration_s = 8
warmup_s = 5
robots = 10
gateways = 2
traffic = [{{priority = "high", rate_pps = 50, size_bytes = 100}},
           {{priority = "low", rate_pps = 200, size_bytes = 1200, burst = 7}}]
event = [{}]
{})",
                                                  events, network));
  return (report.get_number("/offered") * (1 - report.get_on_time_ratio())) -
         report.get_number("/refused");
}

TEST(PlannedMoveTest, KeepsRateLimitOfPolicerAndOfSharedBottleneck) {
  for (const std::string_view network :
       {"path = [{name = 'lte', delay_ms = 20, policer_mbps = 1}]",
        "bottleneck = [{name = 'backhaul', rate_mbps = 10}]\n"
        "path = [{name = 'lte', delay_ms = 20, via = ['backhaul']}]"}) {
    EXPECT_LT(count_wasted_datagrams(network, "{at_s = 5, gateway = 0, action = 'drain'}"),
              count_wasted_datagrams(network, "") + 30)
        << network;
  }
}

TEST(PlannedMoveTest, DoesNotProlongLimitOfPolicerThatHasEnded) {
  const Report report = simulate_text(R"(duration_s = 13
warmup_s = 11
robots = 6
gateways = 2
path = [{name = "lte", delay_ms = 20}]
traffic = [{rate_pps = 80, size_bytes = 1000}]
event = [{at_s = 0, until_s = 3, path = "lte", direction = "up", policer_mbps = 0.5},
         {at_s = 7, gateway = 0, action = "drain"}])");
  EXPECT_GT(report.get_on_time_ratio(), kPromisedRatio);
}

/// Drains the gateway of a robot that nobody drives, at several phases of its `traffic`.
void check_undriven_moves(std::string_view paths, std::string_view traffic) {
  for (int delay_ms = 0; delay_ms < 100; delay_ms += 13) {
    SCOPED_TRACE(delay_ms);
    const Report report = simulate_text(fmt::format(R"(duration_s = 12
gateways = 2
path = [{}]
operator = [{{name = "driver", start_s = 1000}}]
traffic = [{{direction = "down", priority = "high", rate_pps = 20, size_bytes = 100}}, {}]
event = [{{at_s = {}, gateway = 0, action = "drain"}}])",
                                                    paths, traffic, 6 + (delay_ms / 1000.0)));
    EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 1);
  }
}

TEST(PlannedMoveTest, KeepsOrderOnLongAndUnequalPaths) {
  check_undriven_moves("{name = 'a', delay_ms = 60}, {name = 'b', delay_ms = 70}", "{}");
}

TEST(PlannedMoveTest, RepeatedMovesOnLongPathsRefuseForAtMostOneLifetimeEach) {
  std::string events;
  for (int index = 0; index < 5; ++index) {
    events += fmt::format("{{at_s = {}, until_s = {}, gateway = {}, action = 'drain'}},",
                          2 + (4 * index), 5 + (4 * index), index % 2);
  }
  const Report report = simulate_text(fmt::format(R"(duration_s = 22
warmup_s = 1
gateways = 2
path = [{{name = "a", delay_ms = 60}}, {{name = "b", delay_ms = 70}}]
operator = [{{name = "driver", start_s = 1000}}]
traffic = [{{rate_pps = 250, size_bytes = 16}}]
event = [{}])",
                                                  events));
  EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 5);
  EXPECT_EQ(report.get_value("/takeovers/accepted_and_lost"), 0);
  EXPECT_LE(report.get_number("/takeovers/would_block"), 5 * 250 * 0.15);
}

TEST(PlannedMoveTest, LosesNothingOnPathsWithJitter) {
  for (const std::string_view link :
       {"delay_ms = 25, jitter_ms = 20", "delay_ms = 10, jitter_ms = 40"}) {
    check_undriven_moves(
        fmt::format("{{name = 'a', {0}}}, {{name = 'b', {0}}}", link),
        "{size_bytes = 500}, {direction = 'down', rate_pps = 100, size_bytes = 100}");
  }
}

TEST(PlannedMoveTest, BothEndsKeepReorderToleranceOfPath) {
  const Report report = simulate_text(R"(duration_s = 12
warmup_s = 6
robots = 12
gateways = 2
path = [{name = "a", delay_ms = 45, reorder_percent = 30, reorder_ms = 14}]
operator = [{name = "driver", start_s = 1000}]
traffic = [{direction = "down", rate_pps = 150, size_bytes = 100}, {rate_pps = 150, size_bytes = 100}]
event = [{at_s = 6, until_s = 8.5, gateway = 0, action = "drain"},
         {at_s = 9, gateway = 1, action = "drain"}])");
  EXPECT_GE(report.get_number("/takeovers/planned_moves"), 12);
  EXPECT_EQ(report.get_value("/takeovers/accepted_and_lost"), 0);
}

TEST(PlannedMoveTest, NewConnectionDoesNotDeferDatagramsForJitter) {
  const Report report = simulate_text(R"(duration_s = 4.5
warmup_s = 1
robots = 120
gateways = 2
path = [{name = "a", delay_ms = 10, jitter_ms = 40}]
traffic = [{size_bytes = 500}, {direction = "down", rate_pps = 100, size_bytes = 100}]
event = [{at_s = 1, until_s = 2.9, gateway = 0, action = "drain"},
         {at_s = 3, gateway = 1, action = "drain"}])");
  EXPECT_GT(report.get_number("/resets/robot/drained"), 150);
  EXPECT_EQ(report.get_value("/sent_on_time_ratio"), 1);
  EXPECT_EQ(report.get_value("/refusals/expired"), 0);
  EXPECT_EQ(report.get_value("/refusals/paths_too_slow"), 0);
}

TEST(PlannedMoveTest, RefusesOnlyWhatCannotWaitForReportOfOldGateway) {
  // The report takes 120 ms. A datagram then needs 120 ms, or 62 ms with synchronized clocks.
  for (const auto& [clocks, transit_ms] :
       {std::pair{"", 120}, std::pair{"stated_clock_error_ms = 1", 62}}) {
    // The count varies by about 10 with the phase of the move.
    std::vector<double> refused_counts;
    for (int seed = 1; seed <= 24; ++seed) {
      const Report report = simulate_text(fmt::format(R"(duration_s = 3.5
warmup_s = 2
seed = {}
gateways = 2
path = [{{name = "a", delay_ms = 60}}]
traffic = [{{rate_pps = 1000, size_bytes = 100, start_s = 1.5}}]
event = [{{at_s = 2, gateway = 0, action = "drain"}}]
{})",
                                                      seed, clocks));
      if (report.get_value("/resets/robot/drained") == 1) {
        EXPECT_EQ(report.get_value("/sent_on_time_ratio"), 1);
        EXPECT_EQ(report.get_value("/refusals/would_block"), report.get_value("/refused"));
        refused_counts.push_back(report.get_number("/refused"));
      }
    }
    constexpr int kMarginMilliseconds = 20;
    ASSERT_GE(refused_counts.size(), 7U);
    std::ranges::sort(refused_counts);
    EXPECT_LE(refused_counts[refused_counts.size() / 2],
              120 + transit_ms + kMarginMilliseconds - 150)
        << clocks;
    EXPECT_LE(refused_counts.back(), 120 + transit_ms + 2 * kMarginMilliseconds - 150) << clocks;
  }
}

TEST(PlannedMoveTest, LosesNoAgedDatagrams) {
  check_undriven_moves(
      "{name = 'a', delay_ms = 40, rate_mbps = 20}, {name = 'b', delay_ms = 50, rate_mbps = 20}",
      "{age_ms = 45}");
}

TEST(PlannedMoveTest, CompletesMessageThatTakesOverOneSecond) {
  check_undriven_moves(
      "{name = 'a', delay_ms = 15, rate_mbps = 1.4}",
      "{rate_pps = 2, size_bytes = 30000, lifetime_ms = 2000, stop_s = 5}, "
      "{rate_pps = 50, size_bytes = 262144, lifetime_ms = 2000, start_s = 6.2, stop_s = 6.22}");
}

TEST(PlannedMoveTest, DeliversTailOfLastFrameOnSlowPaths) {
  check_undriven_moves(
      "{name = 'a', delay_ms = 60, rate_mbps = 2.5}, {name = 'b', delay_ms = 60, rate_mbps = 2.5}",
      "{rate_pps = 210, burst = 7, lifetime_ms = 300}");
}

TEST(PlannedMoveTest, KeepsMtuOfBothDirections) {
  check_undriven_moves(
      "{name = 'a', delay_ms = 15, mtu_bytes = 1428}",
      "{rate_pps = 30, size_bytes = 6000}, {direction = 'down', rate_pps = 20, size_bytes = 2000}");
}

struct MessageCase {
  std::string_view direction;
  std::string_view peer;
  double rate_mbps = 0;
  double messages_per_second = 0;
};

/// One robot has 50 commands and 200 sensor datagrams per second, and the `traffic` besides. Its
/// first gateway drains `delay_ms` after the third second.
std::string make_drain_scenario(std::string_view peer, double rate_mbps, int delay_ms,
                                std::string_view traffic) {
  return fmt::format(R"(duration_s = 7.5
warmup_s = 2
gateways = 2
path = [{{name = "lte", delay_ms = 25, rate_mbps = {1}}}]
operator = [{{name = "driver", delay_ms = 20{2}}}]
traffic = [{{direction = "down", peer = "{0}", priority = "high", rate_pps = 50, size_bytes = 100}},
           {{peer = "{0}", rate_pps = 200, size_bytes = 1000}}, {3}]
event = [{{at_s = {4}, gateway = 0, action = "drain"}}])",
                     peer, rate_mbps, peer == "operator" ? "" : ", start_s = 1000", traffic,
                     3 + (delay_ms / 1000.0));
}

TEST(PlannedMoveTest, KeepsWindowOfCcid2) {
  const Report report =
      simulate_text(make_drain_scenario("gateway", 20, 0, ""), CongestionKind::ccid2);
  EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 1);
}

using LongMessageMoveTest = testing::TestWithParam<MessageCase>;
INSTANTIATE_TEST_SUITE_P(Sources, LongMessageMoveTest,
                         testing::Values(MessageCase{"down", "gateway", 8, 2},
                                         MessageCase{"down", "operator", 4, 1.5},
                                         MessageCase{"up", "gateway", 8, 2},
                                         MessageCase{"up", "operator", 8, 2}));

TEST_P(LongMessageMoveTest, LosesNothingAtAnyPhaseOfTheMessages) {
  const auto [direction, peer, rate_mbps, messages_per_second] = GetParam();
  const std::string messages = fmt::format(
      "{{direction = '{}', peer = '{}', rate_pps = {}, size_bytes = 200000, lifetime_ms = 1500}}",
      direction, peer, messages_per_second);
  for (int delay_ms = 0; delay_ms < 600; delay_ms += 60) {
    SCOPED_TRACE(delay_ms);
    const Report report = simulate_text(make_drain_scenario(peer, rate_mbps, delay_ms, messages));
    EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 1);
  }
}

TEST(PlannedMoveTest, CommandsDoNotWaitForGatewayThatCrashesDuringItsDrain) {
  for (int delay_ms = 10; delay_ms < 100; delay_ms += 20) {
    const Report report = simulate_text(fmt::format(R"(duration_s = 4
robots = 4
gateways = 2
path = [{{name = "lte", delay_ms = 20, rate_mbps = 8}}]
operator = [{{name = "driver", robots = [0, 4], delay_ms = 10}}]
traffic = [{{direction = "down", peer = "operator", priority = "high", rate_pps = 100, size_bytes = 100}},
           {{peer = "operator", rate_pps = 100, size_bytes = 300}}]
event = [{{at_s = 3, gateway = 0, action = "drain"}}, {{at_s = {}, gateway = 0, action = "kill"}}])",
                                                    3 + (delay_ms / 1000.0)));
    // A command that waits until its deadline causes a gap of over 180 ms.
    EXPECT_LT(report.get_number("/takeovers/commands/longest_gap_ms/max"), 150) << delay_ms;
  }
}

TEST(PlannedMoveTest, NewGatewayDoesNotOvertakeDeferredMessageOfSameChannel) {
  for (int delay_ms = 0; delay_ms < 500; delay_ms += 100) {
    SCOPED_TRACE(delay_ms);
    const Report report = simulate_text(fmt::format(R"(duration_s = 7
gateways = 2
path = [{{name = "lte", delay_ms = 25, rate_mbps = 30}}]
operator = [{{name = "driver", delay_ms = 20, rate_mbps = 5}}]
traffic = [{{peer = "operator", rate_pps = 50, size_bytes = 300}},
           {{peer = "operator", channel = 9, rate_pps = 2, size_bytes = 150000, lifetime_ms = 1500}},
           {{peer = "operator", channel = 9, rate_pps = 20, size_bytes = 100, lifetime_ms = 1500}}]
event = [{{at_s = {}, gateway = 0, action = "drain"}}])",
                                                    3 + (delay_ms / 1000.0)));
    EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 1);
    EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1);
  }
}

/// Simulates a driven robot that moves once. `keys` complete the scenario.
void check_driven_move(std::string_view keys) {
  const Report report = simulate_text(fmt::format(R"(gateways = 2
warmup_s = 2
path = [{{name = "lte", delay_ms = 20, rate_mbps = 5}}]
operator = [{{name = "driver", delay_ms = 10}}]
{})",
                                                  keys));
  EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 1);
  EXPECT_EQ(report.get_value("/takeovers/accepted_and_lost"), 0);
  EXPECT_EQ(report.get_value("/takeovers/unplanned_resets"), 0);
}

constexpr std::string_view kDrivingTraffic =
    "{direction = 'down', peer = 'operator', priority = 'high', rate_pps = 50, size_bytes = 100}, "
    "{peer = 'operator', rate_pps = 50, size_bytes = 1000}";

TEST(PlannedMoveTest, DrivenRobotWaitsForItsOperatorAtRestartedGateway) {
  // After 10 s, the operator contacts the stopped gateway only every 0.5 to 1 s.
  for (int delay_ms = 0; delay_ms < 1000; delay_ms += 200) {
    SCOPED_TRACE(delay_ms);
    check_driven_move(fmt::format(R"(duration_s = 18
traffic = [{}]
event = [{{at_s = 1, until_s = {}, gateway = 1, action = "drain"}},
         {{at_s = {}, gateway = 0, action = "drain"}}])",
                                  kDrivingTraffic, 13 + (delay_ms / 1000.0),
                                  13.01 + (delay_ms / 1000.0)));
  }
}

TEST(PlannedMoveTest, OperatorGetsUnplannedResetIfNewGatewayCrashesBeforeItRelays) {
  // The robot then returns to its first gateway, or takes a third one. A restart of the first
  // gateway during the move also interrupts the robot's first connection.
  for (const auto& [keys, expected_count] :
       {std::pair{"gateways = 2\nevent = [{at_s = 3, until_s = 3.3, gateway = 0, action = 'drain'}",
                  3},
        std::pair{"gateways = 3\nevent = [{at_s = 3, gateway = 0, action = 'drain'}", 2}}) {
    const Report report = simulate_text(fmt::format(R"(duration_s = 9
warmup_s = 2
path = [{{name = "lte", delay_ms = 20}}]
operator = [{{name = "driver", delay_ms = 10}}]
traffic = [{}]
{}, {{at_s = 3.07, gateway = 1, action = "kill"}}])",
                                                    kDrivingTraffic, keys));
    EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 1) << keys;
    EXPECT_EQ(report.get_value("/takeovers/unplanned_resets"), expected_count) << keys;
  }
}

TEST(PlannedMoveTest, RobotGetsUnplannedResetIfOldGatewayCrashesDuringItsDrain) {
  for (const int lifetime_ms : {150, 2000}) {
    for (const std::string_view restart : {"", ", until_s = 3.4"}) {
      const Report report = simulate_text(fmt::format(R"(duration_s = 6
gateways = 2
path = [{{name = "lte", delay_ms = 25}}]
operator = [{{name = "driver", start_s = 1000}}]
traffic = [{{direction = "down", rate_pps = 50}}, {{rate_pps = 50, lifetime_ms = {}}}]
event = [{{at_s = 3, gateway = 0, action = "drain"}}, {{at_s = 3.06, gateway = 0, action = "kill"{}}}])",
                                                      lifetime_ms, restart));
      EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 1) << lifetime_ms << restart;
      EXPECT_EQ(report.get_value("/takeovers/unplanned_resets"), 1) << lifetime_ms << restart;
    }
  }
}

TEST(PlannedMoveTest, SparseRobotWithSlowSecondPathLosesNothing) {
  const std::string text = R"(duration_s = 12
robots = 40
gateways = 2
path = [{name = "fast", delay_ms = 35, jitter_ms = 5}, {name = "slow", delay_ms = 200}]
operator = [{name = "driver", start_s = 1000}]
traffic = [{priority = "high", direction = "down", rate_pps = 1, size_bytes = 1200}]
event = [{at_s = 3, until_s = 7.5, gateway = 0, action = "drain"},
         {at_s = 8, gateway = 1, action = "drain"}])";
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    auto scenario = scenario::parse_scenario(text, "move.toml").value();
    scenario.seed = seed;
    const auto report = simulate_scenario(scenario, {.thread_count = 1}).value();
    ASSERT_GT(report.at("takeovers").at("planned_moves"), 10);
    ASSERT_EQ(report.at("takeovers").at("unplanned_resets"), 0);
    ASSERT_EQ(checker::count_violations(report), 0) << checker::format_summary(report);
  }
}

TEST(PlannedMoveTest, CrashDuringDrainIsReportedWithinOneSecond) {
  const std::string text = R"(duration_s = 6
gateways = 2
path = [{name = "lte", delay_ms = 25}]
traffic = [{rate_pps = 50, lifetime_ms = 2000}]
event = [{at_s = 3, gateway = 0, action = "drain"}, {at_s = 3.06, gateway = 0, action = "kill"}])";
  std::string listing;
  ASSERT_TRUE(simulate_scenario(
      scenario::parse_scenario(text, "move.toml").value(),
      {.thread_count = 1, .listed_robot = 0, .listing_callback = [&](const std::string& lines) {
         listing += lines;
       }}));
  const std::size_t offset = listing.find("robot 0: reset epoch=1");
  ASSERT_NE(offset, std::string::npos);
  const double reset_time_s = std::stod(listing.substr(listing.rfind('\n', offset) + 1));
  EXPECT_LT(reset_time_s, 4.06);
}

/// Checks moves at several phases of `traffic`, which accompanies kDrivingTraffic.
void check_driven_moves(std::string_view traffic) {
  for (int delay_ms = 0; delay_ms < 700; delay_ms += 100) {
    SCOPED_TRACE(delay_ms);
    check_driven_move(fmt::format(R"(duration_s = 9
traffic = [{}, {}]
event = [{{at_s = {}, gateway = 0, action = "drain"}}])",
                                  kDrivingTraffic, traffic, 4 + (delay_ms / 1000.0)));
  }
}

TEST(PlannedMoveTest, ExemptChannelDoesNotOvertakeMessageOfOperator) {
  check_driven_moves(
      "{direction = 'down', lease_exempt = true, priority = 'high', rate_pps = 20, size_bytes = "
      "100},"
      "{direction = 'down', peer = 'operator', priority = 'low', rate_pps = 1.5, "
      "size_bytes = 200000, lifetime_ms = 2000}");
}

std::string make_commands(int channel, int lifetime_ms, double rate_pps, int size_bytes = 100) {
  return fmt::format(
      "{{direction = 'down', peer = 'operator', channel = {}, lifetime_ms = {}, rate_pps = {}, "
      "size_bytes = {}}},",
      channel, lifetime_ms, rate_pps, size_bytes);
}

TEST(PlannedMoveTest, SmallCommandsWithSeveralLifetimesOnOneChannelAllArrive) {
  check_driven_moves(make_commands(11, 300, 50) + make_commands(12, 150, 50) +
                     make_commands(12, 1000, 5));
}

/// Returns the commands that are accepted and lost in moves at several phases of long messages.
int count_lost_commands_beside_messages(std::string_view traffic, std::string_view event) {
  int lost_count = 0;
  for (int delay_ms = 0; delay_ms < 1000; delay_ms += 125) {
    const std::string text = fmt::format(R"(duration_s = 8
gateways = 2
path = [{{name = "lte", delay_ms = 15, rate_mbps = 4}}]
operator = [{{name = "driver", delay_ms = 10, rate_mbps = 4}}]
traffic = [{{direction = "down", peer = "operator", channel = 12, priority = "low", lifetime_ms = 2000, rate_pps = 1, size_bytes = 200000}},
           {}{}]
event = [{{at_s = {}, gateway = 0, action = "drain"}}, {}])",
                                         traffic, kDrivingTraffic, 4 + (delay_ms / 1000.0), event);
    std::stringstream listing;
    EXPECT_TRUE(simulate_scenario(
        scenario::parse_scenario(text, "move.toml").value(),
        {.thread_count = 1, .listed_robot = 0, .listing_callback = [&](const std::string& lines) {
           listing << lines;
         }}));
    for (std::string line; std::getline(listing, line);) {
      const bool is_lost = line.find("operator 0: outcome") != std::string::npos &&
                           line.find("unknown") != std::string::npos && std::stod(line) > 4;
      lost_count += is_lost ? 1 : 0;
    }
  }
  return lost_count;
}

TEST(PlannedMoveTest, LossNoticeOfNewGatewayDoesNotEndOldDownlink) {
  EXPECT_EQ(
      count_lost_commands_beside_messages(
          "{peer = 'operator', rate_pps = 500, burst = 10, size_bytes = 100},",
          "{at_s = 4, until_s = 5.5, operator = 'driver', direction = 'down', loss_percent = 2}"),
      0);
}

TEST(PlannedMoveTest, DatagramOfNewGatewayBeforeFirstStatusDoesNotEndOldDownlink) {
  EXPECT_EQ(count_lost_commands_beside_messages(
                "{direction = 'down', channel = 14, rate_pps = 2000, size_bytes = 16, start_s = 4, "
                "stop_s = 5.5},",
                "{at_s = 0, path = 'lte', direction = 'up', rate_mbps = 1}"),
            0);
}

TEST(PlannedMoveTest, MessageSurvivesBesideShortCommandsOfItsChannel) {
  // The commands that follow a message expire with or without a move, so only messages are checked.
  const Report report = simulate_text(R"(duration_s = 7
warmup_s = 2
robots = 6
gateways = 2
path = [{name = "lte", delay_ms = [10, 30], rate_mbps = 4}]
operator = [{name = "driver", robots = [0, 6], delay_ms = [5, 25], rate_mbps = 20}]
traffic = [{direction = "down", peer = "operator", channel = 9, priority = "low", rate_pps = 20, size_bytes = 100},
           {direction = "down", peer = "operator", channel = 9, priority = "low", rate_pps = 1.5, size_bytes = 200000, lifetime_ms = 1500},
           {peer = "operator", rate_pps = 60, burst = 3, size_bytes = 1000}]
event = [{at_s = 3, gateway = 0, action = "drain"}])");
  EXPECT_GE(report.get_number("/takeovers/planned_moves"), 1);
}

TEST(PlannedMoveTest, ShortCommandDoesNotFollowMessageToNewGatewayTooEarly) {
  EXPECT_EQ(count_lost_commands_beside_messages(
                make_commands(13, 2000, 4, 5000) + make_commands(13, 150, 20), ""),
            0);
}

TEST(PlannedMoveTest, DeliversQueuedCommandsThatFitOnePacket) {
  check_driven_moves(
      "{direction = 'down', peer = 'operator', priority = 'low', rate_pps = 180, burst = 120, "
      "size_bytes = 1200, lifetime_ms = 2000}");
}

TEST(PlannedMoveTest, ChannelOfGatewayDoesNotWaitForOutcomesOfOperator) {
  for (int seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    const Report report = simulate_text(fmt::format(R"(duration_s = 14
seed = {}
gateways = 3
path = [{{name = "lte", delay_ms = [5, 45]}}]
operator = [{{name = "driver", delay_ms = [5, 60]}}]
traffic = [{{rate_pps = 200}}, {{peer = "operator", rate_pps = 20, lifetime_ms = 500}}]
event = [{{at_s = 2, until_s = 5.9, gateway = 0, action = "drain"}},
         {{at_s = 6, until_s = 9.9, gateway = 1, action = "drain"}},
         {{at_s = 10, gateway = 2, action = "drain"}}])",
                                                    seed));
    EXPECT_GE(report.get_number("/takeovers/planned_moves"), 1);
  }
}

TEST(PlannedMoveTest, FaultsOfOperatorsOwnLinkMoveNoRobot) {
  for (const std::string_view fault :
       {"until_s = 12, loss_percent = 50", "until_s = 12, loss_percent = 80",
        "until_s = 4, state = 'blackhole'", "until_s = 8, state = 'blackhole'",
        "until_s = 8, state = 'blackhole', direction = 'down'"}) {
    SCOPED_TRACE(fault);
    const Report report = simulate_text(fmt::format(R"(duration_s = 14
gateways = 3
path = [{{name = "lte", delay_ms = 20}}]
operator = [{{name = "driver", delay_ms = [5, 30]}}]
traffic = [{}]
event = [{{at_s = 2, operator = "driver", {}}}])",
                                                    kDrivingTraffic, fault));
    EXPECT_EQ(report.get_value("/takeovers/planned_moves"), 0);
  }
}

/// Returns the losses in six runs of a driven robot whose legs leave 14 ms of the lifetime.
int count_losses_of_distant_takeover(std::string_view events) {
  int lost_count = 0;
  for (int seed = 1; seed <= 6; ++seed) {
    const std::string text = fmt::format(R"(seed = {}
duration_s = 8
warmup_s = 2
gateways = 2
path = [{{name = "a", delay_ms = 34, jitter_ms = 1, rate_mbps = 42}},
        {{name = "b", delay_ms = 34, jitter_ms = 1, rate_mbps = 5.7}}]
operator = [{{name = "driver", delay_ms = 34}}]
traffic = [{{direction = "down", peer = "operator", priority = "high", rate_pps = 20, size_bytes = 900}},
           {{peer = "operator", priority = "high", rate_pps = 75, size_bytes = 1000, burst = 6}}]
event = [{}])",
                                         seed, events);
    const auto report =
        simulate_scenario(scenario::parse_scenario(text, "move.toml").value(), {.thread_count = 1});
    lost_count += report.value().at("takeovers").at("accepted_and_lost").get<int>();
  }
  return lost_count;
}

TEST(PlannedMoveTest, NewGatewayRelaysDatagramsWithLittleTimeLeft) {
  const int baseline_count = count_losses_of_distant_takeover("");
  const int lost_count = count_losses_of_distant_takeover(
      "{at_s = 0, until_s = 3.9, gateway = 1, action = 'drain'}, "
      "{at_s = 4, gateway = 0, action = 'drain'}");
  EXPECT_LE(lost_count, baseline_count);
}

TEST(RelayAdmissionTest, FramesThatFitBehindMessagesAreRelayed) {
  const Report report = simulate_text(R"(duration_s = 8
warmup_s = 3
robots = 2
path = [{name = "a", delay_ms = 36, rate_mbps = 50}]
operator = [{name = "driver", robots = [0, 2], delay_ms = 34, rate_mbps = 5}]
traffic = [{peer = "operator", rate_pps = 120, burst = 3, size_bytes = 800},
           {peer = "operator", rate_pps = 8, size_bytes = 12000, lifetime_ms = 1400}])");
  EXPECT_EQ(report.get_value("/takeovers/accepted_and_lost"), 0);
}

TEST(LossyUplinkTest, CommandsFollowNoFalseAlarmToStandby) {
  const Report report = simulate_text(R"(duration_s = 20
warmup_s = 3
robots = 10
gateways = 2
path = [{name = "a", delay_ms = 15, up = {loss_percent = 15}},
        {name = "b", delay_ms = 25, up = {loss_percent = 15}}]
operator = [{name = "driver", robots = [0, 10], delay_ms = 5}]
traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 50, size_bytes = 100},
           {peer = "operator", rate_pps = 5, size_bytes = 300}])");
  EXPECT_EQ(report.get_number("/takeovers/commands/on_time_ratio"), 1);
}

// It needs no move, but a move to a more distant gateway can start it.
TEST(RelayedMessageTest, FramesBesideMessagesCrossLegsThatLeaveLittleTime) {
  const Report report = simulate_text(R"(duration_s = 10
warmup_s = 3
robots = 4
path = [{name = "a", delay_ms = 34, jitter_ms = 1, rate_mbps = 5}]
operator = [{name = "driver", robots = [0, 4], delay_ms = 34, rate_mbps = 5}]
traffic = [{peer = "operator", rate_pps = 80, burst = 2, size_bytes = 800},
           {peer = "operator", rate_pps = 1.6, size_bytes = 120000, lifetime_ms = 1400}])");
  EXPECT_EQ(report.get_number("/takeovers/accepted_and_lost"), 0);
}

// The frames take 12 ms of their 13 ms of slack, and one packet of a message takes 3 ms.
TEST(OpenRelayIssueTest, FramesThatNeedAllOfTheirSlackPassMessages) {
  const Report report = simulate_text(R"(duration_s = 10
warmup_s = 3
robots = 4
path = [{name = "a", delay_ms = 34, rate_mbps = 4.1}]
operator = [{name = "driver", robots = [0, 4], delay_ms = 34.5}]
traffic = [{peer = "operator", priority = "high", rate_pps = 40, burst = 6, size_bytes = 900},
           {peer = "operator", rate_pps = 1.55, size_bytes = 40000, lifetime_ms = 700}])");
  const double lost_count = report.get_number("/takeovers/accepted_and_lost");
  expect_known_issue("Messages make control with little slack late", lost_count == 0,
                     fmt::format("{} datagrams were lost", lost_count));
}

TEST(PlannedMoveTest, KeepsUplinkMessageBesideShortDatagramsOfItsChannel) {
  const Report report = simulate_text(R"(duration_s = 9
warmup_s = 3
robots = 10
gateways = 2
path = [{name = "a", delay_ms = 20, rate_mbps = 30}]
operator = [{name = "driver", robots = [0, 10], delay_ms = 15, rate_mbps = 4}]
traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 50, size_bytes = 100},
           {peer = "operator", channel = 9, rate_pps = 2, size_bytes = 100000, lifetime_ms = 1500},
           {peer = "operator", channel = 9, rate_pps = 20, size_bytes = 100}]
event = [{at_s = 3, until_s = 5.9, gateway = 0, action = "drain"}, {at_s = 6, gateway = 1, action = "drain"}])");
  EXPECT_GT(report.get_number("/takeovers/planned_moves"), 10);
  EXPECT_EQ(report.get_number("/takeovers/unplanned_resets"), 0);
}

/// Drains a gateway of driven robots at 3 s, beside `loss_events`. Returns the longest gap of
/// commands in milliseconds.
double measure_command_gap_in_lossy_move(int robot_count, std::string_view loss_events) {
  const Report report = simulate_text(fmt::format(R"(duration_s = 4.5
robots = {}
gateways = 2
path = [{{name = "a", delay_ms = 15}}]
operator = [{{name = "driver", delay_ms = 10}}]
traffic = [{{direction = "down", peer = "operator", priority = "high", rate_pps = 50, size_bytes = 100}},
           {{peer = "operator", rate_pps = 50, size_bytes = 100}}]
event = [{} {{at_s = 3, gateway = 0, action = "drain"}}])",
                                                  robot_count, loss_events));
  EXPECT_GE(report.get_number("/takeovers/planned_moves"), 5);
  return report.get_number("/takeovers/commands/longest_gap_ms/max");
}

TEST(PlannedMoveTest, LostCommandDelaysSuccessorsOnlyUntilOldDownlinkEnds) {
  EXPECT_LT(
      measure_command_gap_in_lossy_move(
          20, "{at_s = 2.9, until_s = 4.5, gateway = 0, direction = 'up', loss_percent = 5},"),
      100);
}

/// Returns an event in which the operator's leg loses everything for 20 ms.
std::string format_burst_loss(int start_ms) {
  return fmt::format(
      "{{at_s = {:.2f}, until_s = {:.2f}, operator = 'driver', direction = 'up', "
      "loss_percent = 100}},",
      start_ms / 1000.0, (start_ms + 20) / 1000.0);
}

TEST(PlannedMoveTest, BurstLossOnOperatorLegCausesShortGap) {
  for (int start_ms = 3020; start_ms <= 3100; start_ms += 20) {
    EXPECT_LT(measure_command_gap_in_lossy_move(24, format_burst_loss(start_ms)), 120) << start_ms;
  }
}

// The long gaps are at robots that do not move.
TEST(OpenRelayIssueTest, PeriodicBurstLossOnOperatorLegCausesShortGaps) {
  std::string outages;
  for (int start_ms = 3000; start_ms < 4000; start_ms += 110) {
    outages += format_burst_loss(start_ms);
  }
  const double gap_ms = measure_command_gap_in_lossy_move(24, outages);
  expect_known_issue("Periodic loss can pass for a policer", gap_ms < 120,
                     fmt::format("a gap of {} ms", gap_ms));
}

/// Commands and messages together take 70% of each robot's link.
Report simulate_move_beside_downlink_messages() {
  return simulate_text(R"(duration_s = 6
warmup_s = 2
robots = 6
gateways = 2
path = [{name = "a", delay_ms = 25, rate_mbps = 4.4}]
operator = [{name = "driver", robots = [0, 6], delay_ms = 33, rate_mbps = 5.7}]
traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 160, size_bytes = 900},
           {direction = "down", peer = "operator", channel = 9, rate_pps = 3, size_bytes = 74000, lifetime_ms = 1200},
           {direction = "down", lease_exempt = true, priority = "high", rate_pps = 20, size_bytes = 100, lifetime_ms = 1000}]
event = [{at_s = 3, gateway = 0, action = "drain"}])");
}

TEST(PlannedMoveTest, CommandsDoNotShareLinkWithMessageOfOldGateway) {
  const Report report = simulate_move_beside_downlink_messages();
  EXPECT_GT(report.get_number("/takeovers/planned_moves"), 1);
  EXPECT_EQ(report.get_number("/takeovers/commands/on_time_ratio"), 1);
}

TEST(PlannedMoveTest, ExemptDatagramWaitsOneRoundTripBesideMessages) {
  EXPECT_LT(
      simulate_move_beside_downlink_messages().get_number("/takeovers/downlink_latency_ms/max"),
      150);
}

TEST(PlannedMoveTest, MessageDoesNotFloodPathThatOldConnectionNeverUsed) {
  const Report report = simulate_text(R"(duration_s = 9
warmup_s = 3
robots = 20
gateways = 2
path = [{name = "a", delay_ms = [29, 31], jitter_ms = 1, rate_mbps = 6.5},
        {name = "b", delay_ms = [34, 35], jitter_ms = 2, rate_mbps = 5.6}]
operator = [{name = "driver", robots = [0, 20], delay_ms = [31, 35], rate_mbps = 5}]
traffic = [{direction = "down", peer = "operator", rate_pps = 24, size_bytes = 400},
           {peer = "operator", priority = "high", rate_pps = 37, size_bytes = 800, burst = 2},
           {direction = "down", peer = "operator", rate_pps = 1.6, size_bytes = 150000, lifetime_ms = 1400}]
event = [{at_s = 3, until_s = 5.9, gateway = 0, action = "drain"},
         {at_s = 6, gateway = 1, action = "drain"}])");
  EXPECT_GE(report.get_number("/takeovers/planned_moves"), 20);
  EXPECT_EQ(report.get_value("/takeovers/accepted_and_lost"), 0);
}

}  // namespace
}  // namespace mpdgram::simulator
