#include <gmock/gmock.h>

#include "core/connection/packet_options.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

void close_gateway(TestFleet& fleet, std::size_t index) {
  fleet.gateways[index].core->close(fleet.get_time());
  fleet.flush_node(fleet.gateways[index]);
}

TEST(DrainTest, RobotConnectsElsewhereBeforeItLeaves) {
  TestFleet fleet{{.gateway_count = 2}};
  const TestRobot& robot = fleet.robots[0];
  fleet.start_all();
  fleet.start_traffic(10ms);
  const std::size_t old_index = robot.get_gateway_index();
  close_gateway(fleet, old_index);
  fleet.run_for(2s);

  EXPECT_TRUE(fleet.gateways[old_index].core->is_closed());
  ASSERT_THAT(robot.get_reset_reasons(), ElementsAre(ResetReason::drained));
  EXPECT_LE(robot.find_events<Connected>().at(1).time, robot.find_events<Reset>()[0].time);
  fleet.stop_traffic();
  fleet.run_for(30ms);  // The last datagram may wait 26 ms for a confirmation.
  const auto counters = robot.core->get_statistics(fleet.get_time()).datagrams;
  EXPECT_EQ(counters.sent, robot.offered_count);
  EXPECT_EQ(counters.unknown, 0U);
}

TEST(DrainTest, OldConnectionIsResetWithinOneSecondIfItsGatewayStallsDuringTheMove) {
  TestFleet fleet{{.gateway_count = 2}};
  const TestRobot& robot = fleet.robots[0];
  fleet.start_all();
  const std::size_t old_index = robot.get_gateway_index();
  close_gateway(fleet, old_index);
  for (int step = 0; step < 2000 && robot.find_events<Connected>().size() < 2; ++step) {
    fleet.run_for(1ms);
  }
  ASSERT_THAT(robot.find_events<Connected>(), SizeIs(2));
  ASSERT_THAT(robot.get_reset_reasons(), SizeIs(0));

  fleet.gateways[old_index].is_paused = true;
  fleet.run_for(1s);

  EXPECT_THAT(robot.get_reset_reasons(), ElementsAre(ResetReason::drained));
}

TEST(DrainTest, ResetIsNoPlannedMoveIfOldGatewayAbortsDuringTheMove) {
  TestFleet fleet{{.gateway_count = 2}};
  const TestRobot& robot = fleet.robots[0];
  fleet.start_all();
  const std::size_t old_index = robot.get_gateway_index();
  close_gateway(fleet, old_index);
  for (int step = 0; step < 2000 && robot.find_events<Connected>().size() < 2; ++step) {
    fleet.run_for(1ms);
  }
  ASSERT_THAT(robot.get_reset_reasons(), SizeIs(0));

  fleet.gateways[old_index].get_core().abort(fleet.get_time());
  fleet.run_for(1s);

  ASSERT_THAT(robot.get_reset_reasons(), ElementsAre(ResetReason::closed_by_peer));
  EXPECT_FALSE(robot.find_events<Reset>()[0].value.is_planned_move);
}

/// One robot and two gateways, of which the robot's drains.
class InterruptedMoveTest : public testing::Test {
 protected:
  InterruptedMoveTest() {
    fleet.start_all();
    old_index = robot.get_gateway_index();
    close_gateway(fleet, old_index);
  }

  TestGateway& get_old_gateway() { return fleet.gateways[old_index]; }
  TestGateway& get_new_gateway() { return fleet.gateways[1 - old_index]; }

  void run_until_move() {
    for (int step = 0; step < 2000 && robot.find_events<Connected>().size() < 2; ++step) {
      fleet.run_for(1ms);
    }
    ASSERT_THAT(robot.find_events<Connected>(), SizeIs(2));
  }

  void send_downlink(TestGateway& gateway) {
    ASSERT_TRUE(
        gateway.get_core().send_batch(fleet.get_time(), PeerId{}, std::array<Payload, 1>{}, {}));
    fleet.flush_node(gateway);
  }

  void send_uplink(const SendOptions& options) {
    ASSERT_TRUE(robot.get_core().send_batch(fleet.get_time(), std::array<Payload, 1>{}, options));
    fleet.flush_node(robot);
  }

  /// Drops the old connection's datagrams, probes and feedback in one direction, but no notices.
  void drop_transfer_packets(bool is_uplink) {
    fleet.filter = [this, is_uplink](const TestPacket& packet) {
      wire::TransferOptions options;
      return packet.is_uplink() != is_uplink || packet.get_gateway_index() != old_index ||
             !connection::scan_options(packet.parse().options, options).has_transfer_options;
    };
  }

  /// Loses the old gateway's last datagram in an outage of 200 ms, in which the robot switches.
  void run_downlink_outage() {
    fleet.run_for(100ms);
    fleet.filter = [this](const TestPacket& packet) {
      return packet.is_uplink() || packet.get_gateway_index() != old_index;
    };
    send_downlink(get_old_gateway());
    send_downlink(get_new_gateway());
    fleet.run_for(200ms);
    fleet.filter = nullptr;
    ASSERT_THAT(robot.deliveries, SizeIs(1));
  }

  void abort_old_gateway() {
    get_old_gateway().get_core().abort(fleet.get_time());
    fleet.flush_node(get_old_gateway());
    fleet.run_for(1s);
  }

  static void expect_gap_and_planned_reset(const TestNode& node) {
    ASSERT_THAT(node.find_events<Reset>(), SizeIs(1));
    EXPECT_TRUE(node.find_events<Reset>()[0].value.is_planned_move);
    ASSERT_THAT(node.find_events<Gap>(), SizeIs(1));
    EXPECT_EQ(node.find_events<Gap>()[0].value.count, 1U);
  }

  TestFleet fleet{{.gateway_count = 2, .path_delays = {15ms}}};
  TestRobot& robot = fleet.robots[0];
  std::size_t old_index = 0;
};

TEST_F(InterruptedMoveTest, RobotReportsLostTailThatAbortedGatewayHasNamed) {
  run_until_move();
  fleet.run_for(100ms);
  drop_transfer_packets(false);
  send_downlink(get_old_gateway());
  send_downlink(get_new_gateway());
  fleet.run_for(60ms);
  abort_old_gateway();
  expect_gap_and_planned_reset(robot);
}

TEST_F(InterruptedMoveTest, AbortedGatewayReportsLostTailThatRobotHasNamed) {
  drop_transfer_packets(true);
  send_uplink({});
  run_until_move();
  fleet.run_for(30ms);
  abort_old_gateway();
  expect_gap_and_planned_reset(get_old_gateway());
}

TEST_F(InterruptedMoveTest, RobotWithoutPendingOutcomesWaitsForEndOfDownlink) {
  run_until_move();
  run_downlink_outage();
  fleet.run_for(1s);
  expect_gap_and_planned_reset(robot);
}

TEST_F(InterruptedMoveTest, AbortAfterDownlinkOutageIsNoPlannedMove) {
  run_until_move();
  run_downlink_outage();
  abort_old_gateway();
  ASSERT_THAT(robot.find_events<Reset>(), SizeIs(1));
  EXPECT_FALSE(robot.find_events<Reset>()[0].value.is_planned_move);
}

TEST_F(InterruptedMoveTest, UplinkHoldOutlastsResetOfStalledGateway) {
  get_old_gateway().stalled_channels = {9};
  fleet.run_for(1ms);
  const TimePoint deadline = fleet.get_time() + 2s;
  send_uplink({.channel = 9, .lifetime = 2s});
  run_until_move();
  const TimePoint move_time = fleet.get_time();
  get_old_gateway().is_paused = true;
  fleet.run_for(100ms);
  send_uplink({.channel = 9, .lifetime = 2s});
  fleet.run_for(3s);

  ASSERT_THAT(robot.find_events<Reset>(), SizeIs(1));
  EXPECT_FALSE(robot.find_events<Reset>()[0].value.is_planned_move);
  EXPECT_LT(robot.find_events<Reset>()[0].time, move_time + 1s);
  ASSERT_THAT(get_new_gateway().deliveries, SizeIs(1));
  EXPECT_GE(get_new_gateway().deliveries[0].time, deadline);
}

TEST_F(InterruptedMoveTest, CoverageGapDuringUplinkHoldKeepsMovePlanned) {
  send_uplink({.lifetime = 2s});
  run_until_move();
  fleet.filter = [](const TestPacket& /*packet*/) { return false; };
  fleet.run_for(900ms);
  fleet.filter = nullptr;
  fleet.run_for(3s);

  ASSERT_THAT(robot.find_events<Reset>(), SizeIs(1));
  EXPECT_TRUE(robot.find_events<Reset>()[0].value.is_planned_move);
}

TEST(DrainTest, RollingRestartOfAllGatewaysKeeps99PercentOnTime) {
  TestFleet fleet{{.robot_count = 30, .gateway_count = 3, .loss_ratio = 0.002}};
  fleet.start_all();
  fleet.start_traffic(20ms);
  for (std::size_t index = 0; index < fleet.gateways.size(); ++index) {
    close_gateway(fleet, index);
    fleet.run_for(2500ms);
    ASSERT_TRUE(fleet.gateways[index].core->is_closed());
    fleet.start_gateway(index);
    fleet.run_for(2500ms);
  }
  double offered_count = 0;
  double uplink_count = 0;
  double downlink_count = 0;
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_THAT(robot.get_reset_reasons(), testing::Each(ResetReason::drained));
    offered_count += robot.offered_count;
    downlink_count += robot.deliveries.size();
  }
  for (const TestGateway& gateway : fleet.gateways) {
    uplink_count += gateway.deliveries.size();
  }
  EXPECT_GE(uplink_count / offered_count, 0.99);
  EXPECT_GE(downlink_count / offered_count, 0.99);
}

TEST(DrainTest, EndsInBoundedTimeWhenEveryGatewayDrains) {
  TestFleet fleet{{.gateway_count = 2}};
  fleet.start_traffic(10ms);
  fleet.start_all();
  close_gateway(fleet, 0);
  close_gateway(fleet, 1);
  fleet.run_for(6s);
  EXPECT_TRUE(fleet.gateways[fleet.robots[0].get_gateway_index()].core->is_closed());
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), ElementsAre(ResetReason::drained));
  EXPECT_EQ(fleet.robots[0].find_events<Rejected>().at(0).value.reason, RejectionReason::draining);
}

TEST(DrainTest, RobotWithOneGatewayStaysOneSecondAndReturns) {
  TestFleet fleet;
  fleet.start_traffic(10ms);
  fleet.start_all();
  close_gateway(fleet, 0);
  fleet.run_for(900ms);
  EXPECT_LT(fleet.get_time() - fleet.robots[0].deliveries.back().time, 50ms);
  fleet.run_for(1400ms);
  EXPECT_TRUE(fleet.gateways[0].core->is_closed());
  fleet.start_gateway(0);
  fleet.run_for(1s);
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(2));
}

}  // namespace
}  // namespace mpdgram::endpoint
