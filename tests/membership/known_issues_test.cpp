#include "endpoint/test_fleet.h"
#include "known_issues/expected_failure.h"
#include "membership/test_gateways.h"

namespace mpdgram::endpoint {
namespace {

TEST(MembershipIssuesTest, ChangesOfUnusablePathDoNotDelayFailover) {
  TestFleet fleet{{.gateway_count = 2, .path_delays = {20ms, 30ms, 5ms}}};
  TestRobot& robot = fleet.robots[0];
  fleet.filter = [](const TestPacket& packet) { return packet.get_path_index() != 2; };
  fleet.start_traffic(5ms);
  fleet.start_all(3s);
  ASSERT_EQ(robot.find_events<Connected>().size(), 1U);
  fleet.gateways[robot.get_gateway_index()].core.reset();
  for (int step = 0; step < 4; ++step) {
    robot.get_core().set_path(fleet.get_time(), PathId{2},
                              step % 2 == 0 ? robot::LocalPath{"path-2"} : robot.paths[2]);
    fleet.run_for(300ms);
  }
  expect_known_issue("A flapping unused device delays a failover",
                     robot.find_events<Connected>().size() == 2, "no failover in 1.2 s");
}

TEST(MembershipIssuesTest, PathThatBlocksFlowsAfterFirstPacketDoesNotDelayHandshake) {
  TestFleet fleet{{.path_delays = {5ms, 20ms}}};
  int packet_count = 0;
  fleet.filter = [&](const TestPacket& packet) {
    return packet.get_path_index() != 0 || !packet.is_uplink() || ++packet_count == 1;
  };
  fleet.start_all(600ms);
  ASSERT_GT(packet_count, 1);
  expect_known_issue("A path that passes only a flow's first packet delays the handshake",
                     !fleet.robots[0].find_events<Connected>().empty(), "no connection in 600 ms");
}

}  // namespace
}  // namespace mpdgram::endpoint
