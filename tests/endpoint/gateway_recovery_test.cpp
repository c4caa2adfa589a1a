// A gateway that has recovered while it had no robots takes those that leave a faulty one.

#include <gtest/gtest.h>

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

/// One driven robot, which no balance moves, and two gateways whose applications stay ready.
class GatewayRecoveryTest : public testing::Test {
 public:
  void SetUp() override {
    fleet.robots[0].config.policy.weight = kMaxWeight;
    fleet.start_all();
    fleet.start_traffic(20ms);
  }

  [[nodiscard]] TestGateway& get_current_gateway() {
    return fleet.gateways[fleet.robots[0].get_gateway_index()];
  }

  /// Returns the robot's moves so far.
  std::size_t run_for(Duration duration) {
    constexpr Duration kInterval = gateway::ServiceMonitor::kReadinessInterval;
    for (Duration time{}; time < duration; time += kInterval) {
      for (TestGateway& gateway : fleet.gateways) {
        gateway.get_core().set_readiness(fleet.get_time(),
                                         {.expected = ChannelSet{}.set(0),
                                          .ready = ChannelSet{}.set(0),
                                          .is_log_ready = gateway.is_log_durable == true});
      }
      fleet.run_for(kInterval);
    }
    return fleet.robots[0].find_events<Connected>().size() - 1;
  }

  TestFleet fleet{{.gateway_count = 2}};
};

TEST_F(GatewayRecoveryTest, RobotReturnsToGatewayWhoseLogHasRecovered) {
  TestGateway& first = get_current_gateway();
  first.is_log_durable = false;
  ASSERT_EQ(run_for(5s), 1U);
  first.is_log_durable = true;
  get_current_gateway().is_log_durable = false;
  EXPECT_EQ(run_for(5s), 2U);
}

TEST_F(GatewayRecoveryTest, RobotReturnsToGatewayWhoseApplicationHasResumed) {
  TestGateway& first = get_current_gateway();
  first.unread_channels = {0};
  ASSERT_EQ(run_for(5s), 1U);
  first.unread_channels.clear();
  ASSERT_EQ(run_for(15s), 1U);
  get_current_gateway().unread_channels = {0};
  EXPECT_EQ(run_for(5s), 2U);
}

TEST_F(GatewayRecoveryTest, RobotStaysWhileBothLogsFail) {
  get_current_gateway().is_log_durable = false;
  ASSERT_EQ(run_for(5s), 1U);
  get_current_gateway().is_log_durable = false;
  EXPECT_EQ(run_for(60s), 1U);
}

}  // namespace
}  // namespace mpdgram::endpoint
