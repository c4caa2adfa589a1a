// Observers, and operators that switch between robots, in virtual time.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kFleet = R"(duration_s = 7
warmup_s = 1
robots = 3
gateways = 3
gateway_workers = 2
path = [{name = "lte", delay_ms = 20, rate_mbps = 10}]
traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 50, size_bytes = 100},
           {peer = "operator", rate_pps = 120, burst = 4, size_bytes = 1000}])";
constexpr std::string_view kRollingRestart = R"(
event = [{at_s = 2, until_s = 3.9, gateway = 0, action = "drain"}, {at_s = 4, gateway = 1, action = "drain"},
         {at_s = 4, gateway = 2, action = "drain"}])";
constexpr std::string_view kDrivers = R"(
[[operator]]
name = "driver"
robots = [0, 3]
delay_ms = 15)";
constexpr std::string_view kObserver = R"(
[[operator]]
name = "observer"
robots = [0, 3]
observer = true
delay_ms = [5, 25])";

TEST(ObserverTest, LosesNothingInPlannedMoves) {
  for (const std::string_view drivers : {kDrivers, std::string_view{}}) {
    const Report report = simulate_parts({kFleet, kRollingRestart, drivers, kObserver});
    EXPECT_GE(report.get_number("/takeovers/planned_moves"), 3);
    EXPECT_EQ(report.get_number("/takeovers/unplanned_resets"), 0);
    EXPECT_GT(report.get_number("/takeovers/observed/offered"), drivers.empty() ? 2000 : 3000);
    EXPECT_EQ(report.get_number("/takeovers/observed/on_time_ratio"), 1);
  }
}

TEST(ObserverTest, MoveWaitsForObserverToReconnectToRestartedGateway) {
  for (const std::string_view drivers : {kDrivers, std::string_view{}}) {
    for (int seed = 1; seed <= 2; ++seed) {
      const Report report = simulate_parts({R"(duration_s = 17
warmup_s = 12
robots = 3
gateways = 2
path = [{name = "lte", delay_ms = 10}]
traffic = [{peer = "operator", rate_pps = 50, size_bytes = 100}]
event = [{at_s = 1, until_s = 14, gateway = 0, action = "drain"}, {at_s = 14.01, gateway = 1, action = "drain"}])",
                                            drivers, kObserver},
                                           seed);
      EXPECT_GE(report.get_number("/takeovers/planned_moves"), 3);
      EXPECT_EQ(report.get_number("/takeovers/observed/on_time_ratio"), 1) << "seed " << seed;
    }
  }
}

TEST(ObserverTest, MoveLateInDrainWaitsForNoObserver) {
  const Report report = simulate_parts({R"(duration_s = 9
warmup_s = 2
robots = 3
gateways = 2
path = [{name = "lte", delay_ms = 10}]
traffic = [{rate_pps = 50, size_bytes = 100}, {peer = "operator", rate_pps = 10, size_bytes = 100}]
event = [{at_s = 0, until_s = 6, gateway = 1, action = "drain"}, {at_s = 3, gateway = 0, action = "drain"},
         {at_s = 5.95, operator = "observer", loss_percent = 100}])",
                                        kObserver});
  EXPECT_EQ(report.get_number("/takeovers/planned_moves"), 3);
  EXPECT_EQ(report.get_number("/takeovers/unplanned_resets"), 3);  // Those of the cut observer.
}

TEST(ObserverTest, RobotThatHearsOfDrainAfterOutageWaitsForNoObserver) {
  const Report report = simulate_parts({R"(duration_s = 10
warmup_s = 2
robots = 3
gateways = 2
path = [{name = "lte", delay_ms = 10}]
traffic = [{rate_pps = 50, size_bytes = 100}, {peer = "operator", rate_pps = 10, size_bytes = 100}]
event = [{at_s = 0, until_s = 1, gateway = 1, action = "drain"}, {at_s = 3, gateway = 0, action = "drain"},
         {at_s = 0, operator = "observer", gateways = [1, 2], state = "blackhole"},
         {at_s = 3, until_s = 5.9, path = "lte", state = "blackhole"}])",
                                        kObserver});
  EXPECT_EQ(report.get_number("/takeovers/planned_moves"), 3);
}

TEST(ObserverTest, LosesNothingInPlannedMovesOnLinkThatReorders) {
  for (const std::string_view drivers : {"[[operator]]\nname = 'driver'\ndelay_ms = 15", ""}) {
    const Report report = simulate_parts({R"(duration_s = 5
warmup_s = 3
robots = 20
gateways = 2
path = [{name = "lte", delay_ms = 10}]
traffic = [{peer = "operator", rate_pps = 120, burst = 6, size_bytes = 200}]
event = [{at_s = 3.5, gateway = 0, action = "drain"}])",
                                          drivers, R"([[operator]]
name = "observer"
observer = true
robots_per_process = 1
delay_ms = 10
reorder_percent = 30
reorder_ms = 4)"});
    EXPECT_GE(report.get_number("/takeovers/planned_moves"), 5);
    EXPECT_EQ(report.get_number("/takeovers/observed/on_time_ratio"), 1);
  }
}

TEST(ObserverTest, FollowsFailoverOfUndrivenRobots) {
  const Report report = simulate_parts({kFleet, R"(
event = [{at_s = 2, gateway = 0, action = "kill"}, {at_s = 4, gateway = 1, action = "kill"}])",
                                        kObserver});
  EXPECT_GT(report.get_number("/takeovers/unplanned_resets"), 0);
  EXPECT_GT(report.get_number("/takeovers/observed/on_time_ratio"), 0.9);
  EXPECT_EQ(report.get_number("/takeovers/last_second/on_time_ratio"), 1);
}

TEST(ObserverTest, SlowObserverChangesNothingForDriver) {
  const Report alone = simulate_parts({kFleet, kDrivers});
  const Report observed = simulate_parts({kFleet, kDrivers, kObserver, "rate_mbps = 0.3"});
  EXPECT_LT(observed.get_number("/takeovers/observed/on_time_ratio"), 0.5);
  for (const std::string flow : {"/takeovers/commands/", "/takeovers/uplink/"}) {
    EXPECT_EQ(observed.get_number(flow + "on_time_ratio"), 1);
    EXPECT_NEAR(observed.get_number(flow + "latency_ms/p99"),
                alone.get_number(flow + "latency_ms/p99"), 1);
  }
}

// With several paths, a driver's confirmations would fill the observer's links by themselves.
TEST(ObserverTest, OverloadedObserverWithThreePathsFollowsPlannedMoves) {
  constexpr std::string_view kText = R"(duration_s = 16
warmup_s = 1
robots = 6
gateways = 4
bottleneck = [{name = "a", rate_mbps = 1}, {name = "b", rate_mbps = 1}, {name = "c", rate_mbps = 1}]
path = [{name = "lte", delay_ms = 20, rate_mbps = 10}]
operator = [{name = "observer", robots = [0, 6], observer = true, delay_ms = 15}]
traffic = [{peer = "operator", rate_pps = 100, size_bytes = 200}]
event = [{at_s = 1, bottleneck = "a", rate_mbps = 0.15}, {at_s = 1, bottleneck = "b", rate_mbps = 0.15},
         {at_s = 1, bottleneck = "c", rate_mbps = 0.15}, {at_s = 3, until_s = 6.9, gateway = 0, action = "drain"},
         {at_s = 7, until_s = 10.9, gateway = 1, action = "drain"}, {at_s = 11, gateway = 2, action = "drain"}])";
  for (int seed = 1; seed <= 4; ++seed) {
    scenario::Scenario scenario =
        scenario::parse_scenario(fmt::format("seed = {}\n{}", seed, kText), "observer.toml")
            .value();
    // A scenario file gives an operator only one path.
    scenario::PathSpec path = scenario.paths.back();
    scenario.paths.pop_back();
    for (std::size_t index = 0; index < scenario.bottlenecks.size(); ++index) {
      path.name = scenario.bottlenecks[index].name;
      path.via = {index};
      scenario.paths.push_back(path);
    }
    const Report report{scenario};
    EXPECT_GE(report.get_number("/takeovers/planned_moves"), 6);
    EXPECT_EQ(report.get_number("/takeovers/unplanned_resets"), 0) << "seed " << seed;
    EXPECT_GT(report.get_number("/takeovers/observed/delivered"), 50) << "seed " << seed;
  }
}

TEST(ObserverTest, OperatorSwitchesBetweenObservedRobots) {
  const Report report =
      simulate_parts({kFleet, kDrivers, "switch_s = 0.5\nswitch_until_s = 4\nobserve = true"});
  EXPECT_EQ(report.get_number("/takeovers/grants"), 9);
  EXPECT_EQ(report.get_number("/takeovers/uplink/on_time_ratio"), 1);
  EXPECT_EQ(report.get_number("/takeovers/last_second/on_time_ratio"), 1);
}

TEST(ObserverTest, GatewayAnswersIdleOperatorAndRarelySendsMore) {
  const auto count_packets = [](int gateway_count) {
    return simulate_parts({fmt::format("gateways = {}", gateway_count), R"(duration_s = 64
warmup_s = 4
path = [{name = "lte", delay_ms = 20}]
operator = [{name = "observer", observer = true, delay_ms = 15}]
traffic = [{peer = "operator", rate_pps = 1}])"})
        .get_number("/packets/down");
  };
  // Ten more gateways for 60 s, of whose packets 400 answer the keepalives.
  EXPECT_LT(count_packets(12) - count_packets(2), 600);
}

}  // namespace
}  // namespace mpdgram::simulator
