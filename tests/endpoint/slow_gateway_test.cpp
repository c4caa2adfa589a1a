// Robots leave a gateway whose route has become slow, and make no optional move to one.

#include <gmock/gmock.h>

#include "core/handshake/handshake_packets.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

class SlowGatewayTest : public testing::Test {
 public:
  void start_fleet() {
    fleet.start_traffic(30ms);
    fleet.start_all(12s);
  }
  /// Raises the delay of gateway 0 in steps that cause no failover.
  void raise_delay_gradually(Duration delay) {
    while (fleet.gateways[0].extra_delay < delay) {
      fleet.gateways[0].extra_delay += 5ms;
      fleet.run_for(100ms);
    }
  }
  [[nodiscard]] std::ptrdiff_t count_robots(std::size_t gateway_index) const {
    return std::ranges::count(fleet.robots, gateway_index, &TestRobot::get_gateway_index);
  }
  [[nodiscard]] std::size_t count_connections(std::size_t gateway_index) const {
    return fleet.gateways[gateway_index].find_events<Connected>().size();
  }
  void expect_robots_to_avoid_gateway(std::size_t gateway_index) {
    EXPECT_EQ(count_robots(gateway_index), 0);
    const std::size_t connection_count = count_connections(gateway_index);
    fleet.run_for(40s);
    EXPECT_EQ(count_connections(gateway_index), connection_count);
  }

  TestFleet fleet{{.robot_count = 6, .gateway_count = 2, .path_delays = {20ms, 22ms}}};
};

TEST_F(SlowGatewayTest, BalanceUsesGatewayOnlyOnceItIsFastAgain) {
  start_fleet();
  ASSERT_GE(count_robots(0), 2);
  fleet.gateways[0].extra_delay = 180ms;
  fleet.run_for(5s);
  expect_robots_to_avoid_gateway(0);
  fleet.gateways[0].extra_delay = {};
  fleet.run_for(30s);
  EXPECT_GE(count_robots(0), 2);
}

TEST_F(SlowGatewayTest, RobotsLeaveWithoutFailover) {
  for (std::size_t index = 0; index < fleet.robots.size(); index += 2) {
    fleet.robots[index].config.policy.weight = kMaxWeight;
  }
  start_fleet();
  ASSERT_GE(count_robots(0), 2);
  raise_delay_gradually(60ms);
  fleet.run_for(4s);
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_THAT(robot.get_reset_reasons(), testing::Each(ResetReason::drained));
  }
  expect_robots_to_avoid_gateway(0);
}

TEST_F(SlowGatewayTest, RobotsDoNotReturnToNearGatewayThatHasBecomeSlow) {
  fleet.gateways[1].extra_delay = 20ms;
  start_fleet();
  ASSERT_EQ(count_robots(1), 0);
  fleet.gateways[0].extra_delay = 100ms;
  fleet.run_for(5s);
  expect_robots_to_avoid_gateway(0);
}

TEST_F(SlowGatewayTest, RobotsLeaveGatewayThatOnlyTheirSlowPathReaches) {
  fleet.options.path_delays[1] = 200ms;
  start_fleet();
  ASSERT_GE(count_robots(0), 2);
  fleet.filter = [](const TestPacket& packet) {
    return packet.get_gateway_index() != 0 || packet.get_path_index() != 0;
  };
  fleet.run_for(5s);
  expect_robots_to_avoid_gateway(0);
}

TEST_F(SlowGatewayTest, RobotsPreferLossToGatewayBeyondTheirLifetime) {
  start_fleet();
  fleet.gateways[0].extra_delay = 180ms;
  fleet.run_for(5s);
  fleet.filter = [&](const TestPacket& packet) {
    return packet.get_gateway_index() != 1 || fleet.random.draw_integer() % 16 != 0;
  };
  expect_robots_to_avoid_gateway(0);
}

TEST_F(SlowGatewayTest, SlowLinksMoveNobodyAndCostFewPings) {
  start_fleet();
  const std::size_t connection_count = count_connections(0) + count_connections(1);
  std::size_t ping_count = 0;
  fleet.filter = [&](const TestPacket& packet) {
    ping_count += handshake::is_ping(packet.parse()) ? 1 : 0;
    return true;
  };
  for (const Duration delay : {50ms, 20ms, 90ms}) {
    fleet.options.path_delays = {delay, delay};
    fleet.run_for(20s);
  }
  EXPECT_EQ(count_connections(0) + count_connections(1), connection_count);
  EXPECT_LE(ping_count, 60 * fleet.robots.size());
}

}  // namespace
}  // namespace mpdgram::endpoint
