// Gateways in zones and regions.

#include <gmock/gmock.h>

#include "lab/simulator/simulated_worker.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(ZoneTest, DelayAppliesToEachLegOfItsOwnGateways) {
  const auto measure_latency = [](std::string_view direction, std::string_view zone) {
    return simulate_parts({"duration_s = 4\npath = [{name = 'a', delay_ms = 10}]",
                           fmt::format("traffic = [{{direction = '{}'}}]", direction), zone})
        .get_number("/latency_ms/p50");
  };
  for (const std::string_view direction : {"up", "down"}) {
    EXPECT_NEAR(measure_latency(direction, ""), 10, 0.5);
    EXPECT_NEAR(
        measure_latency(direction, "zone = [{name = 'z', gateways = [0, 1], delay_ms = 7}]"), 17,
        0.5);
    EXPECT_NEAR(measure_latency(direction, R"(
      gateways = 2
      event = [{at_s = 0, gateway = 1, action = "kill"}]
      zone = [{name = "z", gateways = [1, 2], delay_ms = 7}])"),
                10, 0.5);
  }
}

TEST(ZoneTest, GatewaysPublishTheLabelsInTheirList) {
  const auto scenario = scenario::parse_scenario(R"(
    duration_s = 1
    gateways = 2
    path = [{name = "a"}]
    zone = [{name = "east-a", region = "east", gateways = [1, 2]}])",
                                                 "zones.toml")
                            .value();
  const auto list = make_gateway_list({scenario, {}}, scenario.list_changes.at(0));
  EXPECT_THAT(list.entries.at(0).attributes, testing::IsEmpty());
  EXPECT_THAT(list.entries.at(1).attributes, testing::ElementsAre("region=east", "zone=east-a"));
}

constexpr std::string_view kDrivenRobot = R"(
  duration_s = 6
  path = [{name = "a", delay_ms = 10}]
  operator = [{name = "driver", delay_ms = 5}]
  zone = [{name = "z", gateways = [0, 1], delay_ms = 7}]
  traffic = [{direction = "down", peer = "operator", rate_pps = 50, size_bytes = 100},
             {peer = "operator", rate_pps = 200, burst = 10}])";

TEST(ZoneTest, TakeoverPaysTheDelayOnBothLegs) {
  const Report report = simulate_parts({kDrivenRobot});
  EXPECT_NEAR(report.get_number("/takeovers/commands/latency_ms/p50"), 29, 0.5);
  EXPECT_NEAR(report.get_number("/takeovers/uplink/latency_ms/p50"), 29, 0.5);
  EXPECT_EQ(report.get_number("/takeovers/uplink/complete_burst_ratio"), 1);
  EXPECT_EQ(report.get_number("/takeovers/uplink/robot_on_time_ratio/p1"), 1);
}

TEST(ZoneTest, ReportCountsIncompleteFramesOfATakeover) {
  const Report report =
      simulate_parts({kDrivenRobot, R"(event = [{at_s = 1, path = "a", loss_percent = 3}])"});
  EXPECT_NEAR(report.get_number("/takeovers/uplink/complete_burst_ratio"), std::pow(0.97, 10),
              0.12);
}

TEST(ZoneTest, ReportHasTheGapThatNeverEnds) {
  const Report report =
      simulate_parts({kDrivenRobot, R"(event = [{at_s = 4, gateway = 0, action = "kill"}])"});
  EXPECT_NEAR(report.get_number("/takeovers/commands/longest_gap_ms/max"), 2000, 100);
  EXPECT_NEAR(report.get_number("/takeovers/uplink/longest_gap_ms/max"), 2000, 100);
}

constexpr std::string_view kDrivenFleet = R"(
  duration_s = 4
  robots = 8
  gateways = 6
  path = [{name = "a", delay_ms = 20, jitter_ms = 3}, {name = "b", delay_ms = 30}]
  operator = [{name = "driver", delay_ms = 2}]
  traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 50, size_bytes = 100},
             {peer = "operator", rate_pps = 100, burst = 2}])";
constexpr std::string_view kFirstThreeGatewaysFail = R"(
  event = [{at_s = 3, gateway = 0, action = "kill"}, {at_s = 3, gateway = 1, action = "kill"},
           {at_s = 3, gateway = 2, action = "kill"}])";

TEST(ZoneTest, StandbyInAnotherZoneKeepsCommandGapUnder200Milliseconds) {
  const Report report =
      simulate_parts({kDrivenFleet, kFirstThreeGatewaysFail,
                      "zone = [{name = 'a', gateways = [0, 3]}, {name = 'b', gateways = [3, 6]}]"});
  EXPECT_GT(report.get_number("/takeovers/unplanned_resets"), 0);
  EXPECT_LE(report.get_number("/takeovers/commands/longest_gap_ms/max"), 200);
  EXPECT_EQ(report.get_number("/bystanders/worst_100ms_on_time_ratio/takeovers"), 1);
}

TEST(ZoneTest, LossOfNearRegionStopsCommandsForUnder400Milliseconds) {
  const Report report = simulate_parts({kDrivenFleet, kFirstThreeGatewaysFail, R"(
    zone = [{name = "a", region = "near", gateways = [0, 2]},
            {name = "b", region = "near", gateways = [2, 3]},
            {name = "a-far", region = "far", gateways = [3, 6], delay_ms = 15}])"});
  EXPECT_GE(report.get_number("/takeovers/commands/longest_gap_ms/p50"), 150);
  EXPECT_LE(report.get_number("/takeovers/commands/longest_gap_ms/max"), 400);
}

TEST(ZoneTest, RobotsSpreadByWeightOntoAGatewayThatStartsLate) {
  const Report report = simulate_parts({R"(
    duration_s = 25
    robots = 24
    gateways = 2
    path = [{name = "a", delay_ms = 10}]
    traffic = [{rate_pps = 5, size_bytes = 100}]
    zone = [{name = "small", gateways = [0, 1]}, {name = "large", gateways = [1, 2], weight = 3}]
    event = [{at_s = 0, until_s = 4, gateway = 1, action = "kill"}])"});
  EXPECT_LE(report.get_number("/gateway_load_imbalance"), 1.3);
  EXPECT_GE(report.get_number("/gateway_imbalance"), 1.35);
}

TEST(ZoneTest, RepeatedResponsesAndProbesCostNoKeyExchange) {
  const Report report = simulate_parts({R"(
    duration_s = 4
    robots = 150
    gateways = 2
    gateway_capacity_pps = 80000
    path = [{name = "a", delay_ms = 12}, {name = "b", delay_ms = 22}]
    traffic = [{rate_pps = 40, size_bytes = 200, burst = 4}]
    event = [{at_s = 2.5, gateway = 0, loss_percent = 100}])"});
  EXPECT_GE(report.get_number("/events/0/next_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(ZoneTest, SurvivorWithJustEnoughCapacityKeepsControlOfItsOwnRobots) {
  // An interval of one run has only 140 such datagrams.
  const double ratio =
      compute_mean({R"(
    duration_s = 1.7
    warmup_s = 0
    robots = 130
    gateways = 2
    gateway_capacity_pps = 24000
    path = [{name = "a", delay_ms = [15, 30]}, {name = "b", delay_ms = [25, 45]}]
    traffic = [{priority = "high", rate_pps = 20, size_bytes = 100},
               {priority = "low", rate_pps = 120, burst = 6, size_bytes = 100}]
    event = [{at_s = 1, gateway = 0, action = "kill"}])"},
                   3, [](const Report& report) {
                     return report.get_number("/bystanders/worst_100ms_on_time_ratio/control");
                   });
  EXPECT_GE(ratio, kPromisedRatio);
}

TEST(ZoneTest, HandshakesTakeTheProcessorOfALimitedGateway) {
  // Without their cost, the 100 handshakes would delay no datagram by over 0.02 ms.
  const Report report = simulate_parts({R"(
    duration_s = 4
    robots = 101
    gateway_capacity_pps = 1e7
    path = [{name = "a", delay_ms = 10}]
    group = [{robots = [1, 101], start_s = 3}]
    traffic = [{robots = [0, 1], rate_pps = 1000, size_bytes = 100}])"});
  EXPECT_GT(report.get_number("/latency_ms/max") - report.get_number("/latency_ms/p50"), 0.2);
}

/// Simulates an operator that reaches only `zone` of three from 3 s on.
Report simulate_partition(int zone, std::string_view start_key) {
  const std::string text = fmt::format(R"(duration_s = 7
warmup_s = 2
gateways = 12
zone = [{{name = "a", gateways = [0, 4]}}, {{name = "b", gateways = [4, 8]}},
        {{name = "c", gateways = [8, 12]}}]
path = [{{name = "lte", delay_ms = 20}}]
operator = [{{name = "driver", delay_ms = 15{}}}]
traffic = [{{direction = "down", peer = "operator", rate_pps = 50}}, {{peer = "operator", rate_pps = 50}}]
event = [{{at_s = 3, operator = "driver", gateways = [{}, {}], state = "blackhole"}},
         {{at_s = 3, operator = "driver", gateways = [{}, {}], state = "blackhole"}}])",
                                       start_key, (zone + 1) % 3 * 4, (zone + 1) % 3 * 4 + 4,
                                       (zone + 2) % 3 * 4, (zone + 2) % 3 * 4 + 4);
  return Report{scenario::parse_scenario(text, "partition.toml").value()};
}

TEST(ZoneTest, OperatorThatLosesTwoOfThreeZonesCommandsAgainWithinOneSecond) {
  int move_count = 0;
  for (int zone = 0; zone < 3; ++zone) {
    const Report report = simulate_partition(zone, "");
    EXPECT_LT(report.get_number("/takeovers/commands/longest_gap_ms/max"), 1000) << zone;
    move_count += report.get_value("/takeovers/planned_moves").get<int>();
  }
  EXPECT_EQ(move_count, 2);
}

TEST(ZoneTest, OperatorThatReachesOneOfThreeZonesStartsTakeover) {
  int move_count = 0;
  for (int zone = 0; zone < 3; ++zone) {
    const Report report = simulate_partition(zone, ", start_s = 3.5");
    EXPECT_GT(report.get_number("/takeovers/commands/delivered"), 50) << zone;
    move_count += report.get_value("/takeovers/planned_moves").get<int>();
  }
  EXPECT_EQ(move_count, 2);
}

}  // namespace
}  // namespace mpdgram::simulator
