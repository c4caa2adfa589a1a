// Reachability stops a robot's motors, so it must report the silence of the peer and nothing else.

#include <gtest/gtest.h>

#include "endpoint/test_fleet.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::endpoint {
namespace {

void expect_no_reachability_events(const TestFleet& fleet) {
  EXPECT_EQ(fleet.robots[0].find_events<Connected>().size(), 1U);
  EXPECT_EQ(fleet.robots[0].find_events<Reachability>().size(), 0U);
  EXPECT_EQ(fleet.gateways[0].find_events<Reachability>().size(), 0U);
}

/// Makes the gateway send one datagram per `interval` to a robot that sends none.
void run_with_commands(TestFleet& fleet, Duration duration, Duration interval) {
  const std::array<std::byte, 20> payload{};
  for (Duration time{}; time < duration; time += interval) {
    (void)fleet.gateways[0].get_core().send_batch(fleet.get_time(), PeerId{},
                                                  std::array<Payload, 1>{payload}, {});
    fleet.flush_node(fleet.gateways[0]);
    fleet.run_for(interval);
  }
}

/// The parameter is the one-way delay of the slow path in milliseconds.
class SlowPathTest : public testing::TestWithParam<int> {
 protected:
  TestFleet fleet{{.path_delays = {35ms, GetParam() * 1ms}}};
};

INSTANTIATE_TEST_SUITE_P(Delays, SlowPathTest, testing::Values(110, 130, 200, 300, 500));

TEST_P(SlowPathTest, KeepaliveOnSlowPathDoesNotMakeIdlePeerUnreachable) {
  fleet.start_all(60s);
  expect_no_reachability_events(fleet);
}

TEST_P(SlowPathTest, SinglePacketLossesDoNotMakeIdlePeerUnreachable) {
  fleet.start_all(5s);
  fleet.filter = [this, loss_time = fleet.get_time()](const TestPacket& /*packet*/) mutable {
    if (fleet.get_time() < loss_time) {
      return true;
    }
    loss_time = fleet.get_time() + 700ms + fleet.random.draw_duration(600ms);
    return false;
  };
  fleet.run_for(300s);
  expect_no_reachability_events(fleet);
}

TEST_P(SlowPathTest, RobotThatOnlyReceivesKeepsItsGatewayReachable) {
  fleet.start_all();
  run_with_commands(fleet, 20s, 20ms);
  run_with_commands(fleet, 40s, 1s);
  expect_no_reachability_events(fleet);
}

TEST_P(SlowPathTest, IdleRobotReportsSilenceWithinKeepaliveIntervalAndTimeout) {
  fleet.start_all(5s);
  const TestRobot& robot = fleet.robots[0];
  for (int outage = 0; outage < 10; ++outage) {
    const std::size_t event_count = robot.find_events<Reachability>().size();
    fleet.run_for(5130ms);
    ASSERT_EQ(robot.find_events<Reachability>().size(), event_count);
    fleet.filter = [](const TestPacket& /*packet*/) { return false; };
    // An answer that is in flight on the slow path still arrives.
    fleet.run_for(550ms + GetParam() * 1ms);
    ASSERT_GT(robot.find_events<Reachability>().size(), event_count);
    fleet.filter = nullptr;
    fleet.run_for(500ms);
    ASSERT_TRUE(robot.find_events<Reachability>().back().value.is_reachable);
  }
}

TEST(ReachabilityTest, RetriesOnDeadFastPathCauseNoSecondSilence) {
  for (const Duration slow_delay : {100ms, 110ms}) {
    for (Duration offset{}; offset < 1s; offset += 100ms) {
      TestFleet fleet{{.path_delays = {20ms, slow_delay}}};
      fleet.start_all(6s + offset);
      fleet.filter = [](const TestPacket& packet) { return packet.get_path_index() == 1; };
      fleet.run_for(3s);
      // The first lost keepalive causes one pair: its timeout and the slow RTT exceed 250 ms.
      EXPECT_LE(fleet.robots[0].find_events<Reachability>().size(), 2U);
      EXPECT_EQ(fleet.robots[0].find_events<Connected>().size(), 1U);
    }
  }
}

TEST(ReachabilityTest, DeathOfFastPathBesideSlowPathCausesNoSilence) {
  TestFleet fleet{{.path_delays = {20ms, 110ms}}};
  fleet.start_all(6s);
  fleet.filter = [](const TestPacket& packet) { return packet.get_path_index() == 1; };
  fleet.run_for(3s);
  expect_known_issue("An idle robot's gateway can briefly seem unreachable",
                     fleet.robots[0].find_events<Reachability>().empty(),
                     "it was reported as unreachable");
}

TEST(ReachabilityTest, CommandsDoNotDelayProbesAfterOnePathHasDied) {
  for (Duration offset{}; offset < 1s; offset += 100ms) {
    TestFleet fleet{{.path_delays = {35ms, 45ms}}};
    fleet.start_all();
    run_with_commands(fleet, 3s + offset, 20ms);
    fleet.filter = [](const TestPacket& packet) { return packet.get_path_index() == 0; };
    run_with_commands(fleet, 3s, 20ms);
    expect_no_reachability_events(fleet);
  }
}

}  // namespace
}  // namespace mpdgram::endpoint
