// A bad path delays neither a handshake nor a failover while another path works.

#include <gtest/gtest.h>

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

/// The parameter is the robot's weight, so that it is driven or not.
class BadPathTest : public testing::TestWithParam<std::uint8_t> {
 protected:
  static constexpr std::size_t kBadPathIndex = 2;

  BadPathTest() { robot.config.policy.weight = GetParam(); }

  /// Makes the bad path pass only the first packet to each gateway.
  void block_flows() {
    fleet.filter = [this](const TestPacket& packet) {
      return packet.get_path_index() != kBadPathIndex || !packet.is_uplink() ||
             contacted_gateways.insert(packet.get_gateway_index()).second;
    };
  }
  /// Kills the robot's gateway, and returns the other one.
  TestGateway& kill_gateway() {
    fleet.start_traffic(5ms);
    fleet.start_all(3s);
    EXPECT_EQ(robot.find_events<Connected>().size(), 1U);
    fleet.gateways[robot.get_gateway_index()].core.reset();
    return fleet.gateways[1 - robot.get_gateway_index()];
  }

  TestFleet fleet{{.gateway_count = 2, .path_delays = {20ms, 30ms, 5ms}}};
  TestRobot& robot = fleet.robots[0];
  std::set<std::size_t> contacted_gateways;
};

TEST_P(BadPathTest, FlappingPathDoesNotDelayFailover) {
  fleet.filter = [](const TestPacket& packet) { return packet.get_path_index() != kBadPathIndex; };
  const TestGateway& survivor = kill_gateway();
  for (const robot::LocalPath& path : {robot::LocalPath{"path-2"}, robot.paths[kBadPathIndex]}) {
    robot.get_core().set_path(fleet.get_time(), PathId{kBadPathIndex}, path);
    fleet.run_for(175ms);
  }
  EXPECT_FALSE(survivor.deliveries.empty());
}

TEST_P(BadPathTest, PathThatBlocksFlowsAfterFirstPacketDoesNotCaptureHandshake) {
  block_flows();
  fleet.start_all(600ms);
  EXPECT_EQ(robot.find_events<Connected>().size(), 1U);
}

TEST_P(BadPathTest, PathThatBlocksFlowsAfterFirstPacketDoesNotDelayFailover) {
  block_flows();
  const TestGateway& survivor = kill_gateway();
  contacted_gateways.clear();
  fleet.run_for(350ms);
  EXPECT_FALSE(survivor.deliveries.empty());
}

TEST_P(BadPathTest, SuspectPathConnectsIfItIsTheOnlyOneLeft) {
  block_flows();
  const TestGateway& survivor = kill_gateway();
  fleet.filter = [](const TestPacket& packet) { return packet.get_path_index() == kBadPathIndex; };
  fleet.run_for(1500ms);
  EXPECT_FALSE(survivor.deliveries.empty());
}

INSTANTIATE_TEST_SUITE_P(Weights, BadPathTest, testing::Values(1, kMaxWeight));

}  // namespace
}  // namespace mpdgram::endpoint
