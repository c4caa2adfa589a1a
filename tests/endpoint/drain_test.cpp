#include <gmock/gmock.h>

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
