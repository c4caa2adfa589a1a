// Takeovers whose operator has no usable route to one of the gateways.

#include <fmt/format.h>

#include "known_issues/expected_failure.h"
#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(OperatorRouteTest, RobotRefusesNoMessageForMoveThatItsOperatorCannotFollow) {
  const Report report = simulate_parts({R"(duration_s = 12
    warmup_s = 2
    gateways = 2
    path = [{name = "lte", delay_ms = 15, rate_mbps = 3}]
    operator = [{name = "driver", delay_ms = 5}]
    traffic = [{direction = "down", peer = "operator", rate_pps = 30},
               {peer = "operator", rate_pps = 30}, {rate_pps = 30},
               {peer = "operator", rate_pps = 2, size_bytes = 60000, lifetime_ms = 1000}]
    event = [{at_s = 0.5, operator = "driver", gateways = [0, 1], state = "blackhole"},
             {at_s = 4, gateway = 1, disk = "full"}])"});
  EXPECT_EQ(report.get_number("/takeovers/uplink/on_time_ratio"), 1);
}

/// Simulates one takeover on legs of 50 and 60 ms RTT. `keys` has the duration and the events.
Report simulate_takeover(int gateway_count, std::string_view keys) {
  return simulate_parts({fmt::format("gateways = {}", gateway_count), keys, R"(warmup_s = 2
    path = [{name = "lte", delay_ms = 25}]
    operator = [{name = "driver", delay_ms = 30}]
    traffic = [{direction = "down", peer = "operator", rate_pps = 50},
               {peer = "operator", rate_pps = 30}])"});
}

/// Returns an event that changes the operator's link to the gateway `index`.
std::string make_link_event(double time_s, int index, std::string_view keys) {
  return fmt::format("{{at_s = {}, operator = 'driver', gateways = [{}, {}], {}}}", time_s, index,
                     index + 1, keys);
}

double get_command_gap_ms(const Report& report) {
  return report.get_number("/takeovers/commands/longest_gap_ms/max");
}

constexpr std::string_view kCutKeys = "state = 'blackhole'";

TEST(OperatorRouteTest, TakeoverContinuesAfterRobotRestartsAtUnreachableGateway) {
  for (const int index : {0, 1}) {
    for (const double outage_s : {0.2, 17.0}) {
      const Report report = simulate_takeover(
          2, fmt::format("duration_s = {}\nevent = [{}, {{at_s = 4, until_s = {}, robots = [0, 1], "
                         "action = 'kill'}}]",
                         outage_s + 10, make_link_event(1, index, kCutKeys), 4 + outage_s));
      EXPECT_EQ(report.get_number("/takeovers/last_second/on_time_ratio"), 1) << index;
      EXPECT_LT(get_command_gap_ms(report), 1000 * outage_s + 2500) << index;
    }
  }
}

TEST(OperatorRouteTest, RobotMovesWithinOneSecondOfOneWayCut) {
  for (const int index : {0, 1}) {
    const Report report = simulate_takeover(
        2, fmt::format("duration_s = 7\nevent = [{}]",
                       make_link_event(4, index, "state = 'blackhole', direction = 'up'")));
    EXPECT_LT(get_command_gap_ms(report), 1000) << index;
  }
}

TEST(OperatorRouteTest, RobotSoonLeavesGatewayThatItsOperatorLostJustBeforeDrain) {
  for (int index = 0; index < 6; ++index) {
    const int drained_index = index / 2;
    const Report report = simulate_takeover(
        3, fmt::format(
               "duration_s = 10\nevent = [{}, {{at_s = 4.35, gateway = {}, action = 'drain'}}]",
               make_link_event(4, (drained_index + 1 + index % 2) % 3, kCutKeys), drained_index));
    EXPECT_LT(report.get_number("/takeovers/uplink/longest_gap_ms/max"), 2000) << index;
  }
}

TEST(OperatorRouteTest, RobotLeavesGatewayWithSlowRouteToItsOperatorForGood) {
  int move_count = 0;
  for (const int index : {0, 1}) {
    // The slow gateway is the nearer one for the robot.
    const Report report = simulate_parts(
        {fmt::format("event = [{}]\nzone = [{{name = 'far', gateways = [{}, {}], delay_ms = 12}}]",
                     make_link_event(4, index, "delay_ms = 200"), 1 - index, 2 - index),
         R"(duration_s = 25
      warmup_s = 8
      gateways = 2
      path = [{name = "lte", delay_ms = 15}]
      operator = [{name = "driver", delay_ms = 5}]
      traffic = [{direction = "down", peer = "operator", rate_pps = 30},
                 {peer = "operator", rate_pps = 30}])"});
    EXPECT_EQ(report.get_number("/takeovers/commands/on_time_ratio"), 1) << index;
    move_count += report.get_value("/takeovers/planned_moves").get<int>();
  }
  EXPECT_EQ(move_count, 2);
}

TEST(OperatorRouteTest, RobotLeavesGatewayAtWhichOnlyBothLegsExceedLifetime) {
  double min_ratio = 1;
  for (const int index : {0, 1}) {
    const Report report = simulate_parts(
        {fmt::format("event = [{}]", make_link_event(4, index, "delay_ms = 68")), R"(duration_s = 14
      warmup_s = 10
      gateways = 2
      path = [{name = "lte", delay_ms = 40}]
      operator = [{name = "driver", delay_ms = 5}]
      traffic = [{direction = "down", peer = "operator", rate_pps = 30},
                 {peer = "operator", rate_pps = 30}])"});
    min_ratio = std::min(min_ratio, report.get_number("/takeovers/commands/on_time_ratio"));
  }
  expect_known_issue("A takeover stays on a lossy or moderately slow route", min_ratio > 0.99,
                     fmt::format("{:.3f} on time", min_ratio));
}

/// Simulates a takeover on legs of 40 and 80 ms RTT. Those of gateway 1 have 64 and 26 ms.
Report simulate_robot_delay_spike(int delay_ms) {
  return simulate_parts(
      {fmt::format("event = [{}, {{at_s = 6, until_s = 9, path = 'lte', delay_ms = {}}}]",
                   make_link_event(0, 1, "delay_ms = 1"), delay_ms),
       R"(duration_s = 14
      warmup_s = 10
      gateways = 2
      zone = [{name = "far", gateways = [1, 2], delay_ms = 12}]
      path = [{name = "lte", delay_ms = 20}]
      operator = [{name = "driver", delay_ms = 40}]
      traffic = [{direction = "down", peer = "operator", rate_pps = 30},
                 {peer = "operator", rate_pps = 30}])"});
}

TEST(OperatorRouteTest, DelaySpikeOfRobotsOwnLinkCausesNoMove) {
  for (const int delay_ms : {50, 120}) {
    const Report report = simulate_robot_delay_spike(delay_ms);
    EXPECT_EQ(report.get_number("/takeovers/planned_moves"), 0) << delay_ms;
    EXPECT_EQ(report.get_number("/takeovers/commands/on_time_ratio"), 1) << delay_ms;
  }
}

TEST(OperatorRouteTest, DelaySpikeOfOneRouteMovesNoRobotToGatewayThatIsTooFar) {
  const auto measure_ratio = [](std::string_view spike_keys) {
    return simulate_parts({fmt::format("event = [{{at_s = 0, until_s = 1, gateway = 1, action = "
                                       "'drain'}}, {}, {}, {}]",
                                       make_link_event(0, 1, "delay_ms = 1"),
                                       make_link_event(6, 0, spike_keys),
                                       make_link_event(9, 0, "delay_ms = 25")),
                           R"(duration_s = 14
      warmup_s = 10
      gateways = 2
      zone = [{name = "far", gateways = [1, 2], delay_ms = 65}]
      path = [{name = "lte", delay_ms = 20}]
      operator = [{name = "driver", delay_ms = 25}]
      traffic = [{direction = "down", peer = "operator", rate_pps = 30},
                 {peer = "operator", rate_pps = 30}])"})
        .get_number("/takeovers/commands/on_time_ratio");
  };
  ASSERT_EQ(measure_ratio("delay_ms = 25"), 1);
  const double ratio = measure_ratio("delay_ms = 250");
  expect_known_issue("A delay spike can move a takeover to a gateway that is too far",
                     ratio >= kPromisedRatio, fmt::format("{:.3f} on time after it", ratio));
}

TEST(OperatorRouteTest, FaultsOfOwnLinksMoveNobodyWhileAnotherGatewayIsUnreachable) {
  const auto count_moves = [](std::string_view events) {
    return simulate_takeover(3, fmt::format("duration_s = 18\nevent = [{}, {}]",
                                            make_link_event(1, 0, kCutKeys), events))
        .get_number("/takeovers/planned_moves");
  };
  EXPECT_EQ(count_moves(R"({at_s = 4, until_s = 5, path = "lte", state = "blackhole"},
    {at_s = 7, until_s = 8, path = "lte", state = "blackhole", direction = "up"},
    {at_s = 10, until_s = 11, path = "lte", state = "blackhole", direction = "down"},
    {at_s = 13, until_s = 16, operator = "driver", delay_ms = 200})"),
            count_moves(""));
}

TEST(OperatorRouteTest, RobotLeavesGatewayWhoseOperatorRouteLosesHalfOfItsPackets) {
  double min_ratio = 1;
  for (const int index : {0, 1}) {
    const Report report =
        simulate_takeover(2, fmt::format("duration_s = 14\nevent = [{}]",
                                         make_link_event(3, index, "loss_percent = 50")));
    min_ratio = std::min(min_ratio, report.get_number("/takeovers/last_second/on_time_ratio"));
  }
  expect_known_issue("A takeover stays on a lossy or moderately slow route",
                     min_ratio >= kPromisedRatio,
                     fmt::format("{:.3f} is on time 10 s after the onset", min_ratio));
}

}  // namespace
}  // namespace mpdgram::simulator
