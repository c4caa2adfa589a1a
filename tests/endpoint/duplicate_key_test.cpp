// A second running process with the key of a gateway or of a robot.

#include <gmock/gmock.h>

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

[[nodiscard]] bool has_duplicate_peer(const TestFleet& fleet, const TestNode& node) {
  return std::ranges::any_of(node.core->get_statistics(fleet.get_time()).connections,
                             &ConnectionStatistics::has_duplicate_peer);
}

/// The robot knows one gateway. The second process has that one's key, at another address.
class GatewayReplicaTest : public testing::Test {
 protected:
  GatewayReplicaTest() {
    fleet.gateways[1].config = fleet.gateways[0].config;
    robot.config.gateways.resize(1);
    for (robot::LocalPath& path : robot.paths) {
      path.gateway_addresses = {{get_gateway_address(0)}};
    }
    fleet.start_all();
    fleet.start_traffic(5ms);
    fleet.run_for(1s);
  }

  /// Takes a link down, and up again with `addresses` for the gateway.
  void reconnect_path(std::size_t index, const std::vector<SocketAddress>& addresses) {
    robot.get_core().remove_path(fleet.get_time(), static_cast<PathId>(index));
    robot.paths[index].gateway_addresses = {addresses};
    robot.get_core().set_path(fleet.get_time(), static_cast<PathId>(index), robot.paths[index]);
    fleet.flush_node(robot);
  }

  void expect_undisturbed_connection() {
    const std::size_t delivery_count = fleet.gateways[0].deliveries.size();
    fleet.run_for(5s);
    EXPECT_THAT(robot.get_reset_reasons(), testing::IsEmpty());
    EXPECT_GE(fleet.gateways[0].deliveries.size() - delivery_count, 980U);
    EXPECT_TRUE(has_duplicate_peer(fleet, robot));
  }

  TestFleet fleet{{.gateway_count = 2}};
  TestRobot& robot = fleet.robots[0];
};

TEST_F(GatewayReplicaTest, ResetOfJoinEndsNoWorkingConnection) {
  reconnect_path(1, {get_gateway_address(1), get_gateway_address(0)});
  expect_undisturbed_connection();
  EXPECT_EQ(robot.find_events<PathTable>().back().value.subflows.size(), 2U);
  fleet.run_for(10s);
  EXPECT_FALSE(has_duplicate_peer(fleet, robot));
}

TEST_F(GatewayReplicaTest, OnlyPathJoinsAtSecondAddress) {
  robot.get_core().remove_path(fleet.get_time(), PathId{1});
  reconnect_path(0, {get_gateway_address(1), get_gateway_address(0)});
  fleet.run_for(300ms);
  expect_undisturbed_connection();
}

TEST_F(GatewayReplicaTest, LoadBalancerSendsOnePathToReplica) {
  fleet.filter = [](TestPacket& packet) {
    if (packet.get_path_index() == 1) {
      (packet.is_uplink() ? packet.destination : packet.source) =
          get_gateway_address(packet.is_uplink() ? 1 : 0);
    }
    return true;
  };
  robot.get_core().remove_path(fleet.get_time(), PathId{1});
  fleet.flush_node(robot);
  fleet.run_for(500ms);
  reconnect_path(1, {get_gateway_address(0)});
  expect_undisturbed_connection();
}

TEST_F(GatewayReplicaTest, ReplicaTakesOverFromCrashedProcess) {
  fleet.gateways[0].core.reset();
  reconnect_path(1, {get_gateway_address(1)});
  fleet.run_for(1s);
  EXPECT_THAT(robot.get_reset_reasons(), testing::ElementsAre(ResetReason::peer_restarted));
  EXPECT_FALSE(fleet.gateways[1].deliveries.empty());
  EXPECT_FALSE(has_duplicate_peer(fleet, robot));
}

TEST_F(GatewayReplicaTest, RestartIsNoticedWhileReplicaRuns) {
  reconnect_path(1, {get_gateway_address(1), get_gateway_address(0)});
  fleet.run_for(1s);
  fleet.start_gateway(0);
  fleet.run_for(350ms);
  EXPECT_THAT(robot.get_reset_reasons(), testing::ElementsAre(ResetReason::peer_restarted));
}

/// Both robots have the first one's key. The parameter is whether the first one sends.
class DuplicateRobotTest : public testing::TestWithParam<bool> {
 protected:
  DuplicateRobotTest() {
    second.config = first.config;
    fleet.start_gateway(0);
    fleet.start_robot(0);
    if (GetParam()) {
      fleet.start_traffic(5ms);
    }
    fleet.run_for(3s);
  }

  /// Returns how long the first robot takes to connect after a restart.
  Duration measure_restart_time() {
    const TimePoint start_time = fleet.get_time();
    first.config.first_epoch += 1000;
    fleet.start_robot(0);
    fleet.run_for(3s);
    const auto connections = first.find_events<Connected>();
    return connections.back().time > start_time ? connections.back().time - start_time : 1h;
  }

  TestFleet fleet{{.robot_count = 2}};
  TestRobot& first = fleet.robots[0];
  TestRobot& second = fleet.robots[1];
  TestGateway& gateway = fleet.gateways[0];
};

INSTANTIATE_TEST_SUITE_P(Traffic, DuplicateRobotTest, testing::Bool());

TEST_P(DuplicateRobotTest, SecondProcessIsRejectedDespiteLossAndOutages) {
  fleet.start_robot(1);
  fleet.run_for(1s);
  fleet.options.loss_ratio = 0.05;
  for (int round = 0; round < 30; ++round) {
    first.is_paused = true;
    fleet.run_for(500ms);
    fleet.resume_node(first);
    fleet.run_for(1500ms);
  }
  EXPECT_THAT(gateway.get_reset_reasons(), testing::IsEmpty());
  EXPECT_THAT(second.find_events<Connected>(), testing::IsEmpty());
  EXPECT_EQ(second.find_events<Rejected>().at(0).value.reason, RejectionReason::duplicate_key);
  EXPECT_TRUE(has_duplicate_peer(fleet, gateway));
}

TEST_P(DuplicateRobotTest, SecondProcessConnectsOnceFirstHasCrashed) {
  fleet.start_robot(1);
  fleet.run_for(1s);
  first.core.reset();
  fleet.run_for(4500ms);
  EXPECT_EQ(second.find_events<Connected>().size(), 1U);
}

TEST_P(DuplicateRobotTest, StallOfGatewayDisplacesNobody) {
  second.config.first_epoch = 1000;
  fleet.start_robot(1);
  fleet.run_for(20ms);
  gateway.is_paused = true;
  fleet.run_for(600ms);
  gateway.socket_delay = 570ms;
  fleet.resume_node(gateway);
  gateway.socket_delay = {};
  fleet.run_for(3s);
  EXPECT_THAT(gateway.get_reset_reasons(), testing::IsEmpty());
}

TEST_P(DuplicateRobotTest, StallOfBothProcessesDisplacesNobody) {
  fleet.start_robot(1);
  fleet.run_for(1s);
  first.is_paused = second.is_paused = true;
  fleet.run_for(2s);
  fleet.resume_node(second);
  fleet.run_for(300ms);
  fleet.resume_node(first);
  fleet.run_for(3s);
  EXPECT_THAT(gateway.get_reset_reasons(), testing::IsEmpty());
}

TEST_P(DuplicateRobotTest, SimultaneousStartsEndWithOneConnection) {
  first.config.first_epoch = second.config.first_epoch = 1000;
  fleet.start_gateway(0);
  fleet.start_robot(0);
  fleet.start_robot(1);
  fleet.run_for(30s);
  EXPECT_LE(gateway.get_reset_reasons().size(), 1U);
  EXPECT_TRUE(has_duplicate_peer(fleet, gateway));
}

TEST_P(DuplicateRobotTest, SuccessorConnectsAsSoonAsItsPredecessorHasShutDown) {
  second.config.first_epoch = 1000;
  fleet.start_robot(1);
  fleet.run_for(400ms);
  first.get_core().close(fleet.get_time());
  fleet.flush_node(first);
  fleet.run_for(2s);
  EXPECT_THAT(second.find_events<Rejected>(), testing::IsEmpty());
  EXPECT_LE(second.find_events<Connected>().at(0).time - gateway.find_events<Reset>().at(0).time,
            150ms);
  EXPECT_FALSE(has_duplicate_peer(fleet, gateway));
}

TEST_P(DuplicateRobotTest, RestartTakesOverQuickly) {
  const Duration immediate_time = measure_restart_time();
  first.core.reset();
  fleet.run_for(1100ms);
  const Duration delayed_time = measure_restart_time();
  EXPECT_LE(delayed_time, 70ms);  // Two round trips.
  EXPECT_LE(immediate_time, 250ms);
  EXPECT_THAT(first.find_events<Rejected>(), testing::IsEmpty());
  EXPECT_FALSE(has_duplicate_peer(fleet, gateway));
}

}  // namespace
}  // namespace mpdgram::endpoint
