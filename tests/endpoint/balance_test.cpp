// How robots spread over gateways.

#include <gmock/gmock.h>

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

double compute_imbalance(const TestFleet& fleet, std::size_t running_gateway_count) {
  std::vector<double> counts(fleet.gateways.size());
  for (const TestRobot& robot : fleet.robots) {
    ++counts[robot.get_gateway_index()];
  }
  return std::ranges::max(counts) * running_gateway_count / fleet.robots.size();
}

std::size_t count_moves(const TestFleet& fleet) {
  std::size_t count = 0;
  for (const TestRobot& robot : fleet.robots) {
    count += robot.find_events<Connected>().size() - 1;
  }
  return count;
}

void connect_all_robots_to_first_gateway(TestFleet& fleet) {
  fleet.start_gateway(0);
  for (std::size_t index = 0; index < fleet.robots.size(); ++index) {
    fleet.start_robot(index);
  }
  fleet.run_for(12s);
}

TEST(BalanceTest, RobotsSpreadWithinThirtySecondsAndThenStay) {
  for (const std::size_t robot_count : {4, 20, 100}) {
    SCOPED_TRACE(robot_count);
    TestFleet fleet{{.robot_count = robot_count, .gateway_count = 4}};
    connect_all_robots_to_first_gateway(fleet);
    fleet.start_all(30s);
    EXPECT_LE(compute_imbalance(fleet, 4), 1.3);
    const std::size_t move_count = count_moves(fleet);
    EXPECT_LE(move_count, robot_count);
    fleet.run_for(20s);
    EXPECT_EQ(count_moves(fleet), move_count);
    for (const TestRobot& robot : fleet.robots) {
      EXPECT_THAT(robot.find_events<Rejected>(), testing::IsEmpty());
    }
  }
}

TEST(BalanceTest, FindsOneReturningGatewayAmongManyThatAreDown) {
  TestFleet fleet{{.robot_count = 10, .gateway_count = 12}};
  connect_all_robots_to_first_gateway(fleet);
  fleet.start_gateway(7);
  fleet.run_for(30s);
  EXPECT_LE(compute_imbalance(fleet, 2), 1.3);
}

TEST(BalanceTest, OperatorsNeitherCountNorMove) {
  constexpr std::size_t kRobotCount = 12;
  TestFleet fleet{{.robot_count = 3 * kRobotCount, .gateway_count = 2}};
  for (std::size_t index = kRobotCount; index < fleet.robots.size(); ++index) {
    for (TestGateway& gateway : fleet.gateways) {
      gateway.config.robots[index].role = PeerRole::operator_station;
    }
  }
  connect_all_robots_to_first_gateway(fleet);
  fleet.start_all(30s);
  std::array<std::size_t, 2> second_gateway_counts{};
  for (std::size_t index = 0; index < fleet.robots.size(); ++index) {
    second_gateway_counts[index < kRobotCount ? 0 : 1] += fleet.robots[index].get_gateway_index();
  }
  EXPECT_THAT(second_gateway_counts, testing::ElementsAre(testing::AnyOf(5, 6, 7), 0));
}

TEST(BalanceTest, DrivenRobotsStayAndOthersLeave) {
  constexpr std::size_t kDrivenCount = 10;
  TestFleet fleet{{.robot_count = 40, .gateway_count = 4}};
  for (std::size_t index = 0; index < kDrivenCount; ++index) {
    fleet.robots[index].config.policy.weight = 8;
  }
  connect_all_robots_to_first_gateway(fleet);
  fleet.start_all(30s);
  EXPECT_LE(compute_imbalance(fleet, 4), 1.3);
  for (std::size_t index = 0; index < kDrivenCount; ++index) {
    EXPECT_THAT(fleet.robots[index].find_events<Connected>(), testing::SizeIs(1));
  }
}

TEST(BalanceTest, EqualizesLoadAlthoughSomeRobotsSendFarMore) {
  constexpr std::size_t kHeavyCount = 2;
  TestFleet fleet{{.robot_count = 20, .gateway_count = 2}};
  for (std::size_t index = 0; index < kHeavyCount; ++index) {
    fleet.robots[index].config.policy.weight = 8;
  }
  connect_all_robots_to_first_gateway(fleet);
  fleet.start_gateway(1);
  const std::array<std::byte, 16> payload{};
  const std::vector<Payload> batch(20, payload);
  for (int step = 0; step < 300; ++step) {
    for (TestRobot& robot : std::span{fleet.robots}.first(kHeavyCount)) {
      (void)robot.get_core().send_batch(fleet.get_time(), batch, {});
      fleet.flush_node(robot);
    }
    fleet.run_for(100ms);
  }
  // The two driven robots are 440 of a load of 800, and an idle one is 20.
  EXPECT_GE(count_moves(fleet), 15U);
  EXPECT_LE(count_moves(fleet), 18U);
}

TEST(BalanceTest, FullGatewayTakesNoMoreRobots) {
  TestFleet fleet{{.robot_count = 20, .gateway_count = 2}};
  fleet.gateways[1].config.max_connections = 3;
  connect_all_robots_to_first_gateway(fleet);
  fleet.start_all(30s);
  EXPECT_EQ(count_moves(fleet), 3U);
}

TEST(BalanceTest, GatewayCountsRobotsOfItsOtherWorkers) {
  TestFleet fleet{{.robot_count = 10, .gateway_count = 2}};
  constexpr int kIdleRobotLoad = 20;
  fleet.gateways[1].config.monitors = std::make_shared<gateway::SharedMonitors>();
  fleet.gateways[1].config.monitors->load = 4 * kIdleRobotLoad;
  connect_all_robots_to_first_gateway(fleet);
  fleet.start_all(30s);
  EXPECT_EQ(count_moves(fleet), 2U);  // 8 and 6, where the first gateway had 10 of 14.
  EXPECT_EQ(fleet.gateways[1].config.monitors->load, 6 * kIdleRobotLoad);
}

}  // namespace
}  // namespace mpdgram::endpoint
