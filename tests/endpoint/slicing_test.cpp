// Work on all of a gateway's connections is divided into slices, and still reaches each of them.

#include <gmock/gmock.h>

#include "core/endpoint/session_table.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

constexpr std::size_t kRobotCount = SessionTable::kSliceSize + 20;

class SlicingTest : public testing::Test {
 protected:
  SlicingTest() { fleet.start_all(2s); }

  TestFleet fleet{{.robot_count = kRobotCount, .path_delays = {15ms}}};
  gateway::GatewayCore& get_core() { return fleet.gateways[0].get_core(); }
};

TEST_F(SlicingTest, ShutdownNotifiesOneSlicePerStepAndEndsEveryConnection) {
  std::size_t packet_count = 0;
  std::array<std::byte, kMaxPacketSize> buffer{};
  get_core().close(fleet.get_time());
  while (get_core().poll_transmit(fleet.get_time(), buffer)) {
    ++packet_count;
  }
  EXPECT_EQ(packet_count, SessionTable::kSliceSize);
  EXPECT_LE(get_core().get_next_timeout(), fleet.get_time());
  fleet.flush_node(fleet.gateways[0]);
  fleet.run_for(6s);
  EXPECT_THAT(fleet.gateways[0].find_events<Reset>(), testing::SizeIs(kRobotCount));
  EXPECT_TRUE(get_core().is_closed());
}

TEST_F(SlicingTest, EveryDeliveryIsLoggedAndConfirmed) {
  fleet.start_traffic(200ms);
  fleet.run_for(1s);
  fleet.stop_traffic();
  fleet.run_for(3s);
  for (const TestRobot& robot : fleet.robots) {
    const DatagramCounters counters = robot.core->get_statistics(fleet.get_time()).datagrams;
    ASSERT_GT(counters.sent, 0);
    EXPECT_EQ(counters.acknowledged, counters.sent);
  }
}

TEST_F(SlicingTest, SampledTotalsCountAConnectionOnceWhenItEnds) {
  fleet.start_traffic(200ms);
  fleet.run_for(1s);
  for (std::uint32_t index = 0; index < kRobotCount; ++index) {
    ASSERT_TRUE(get_core().sample_statistics(fleet.get_time(), PeerId{index}));
  }
  const std::size_t delivered_count = fleet.gateways[0].deliveries.size();
  EXPECT_EQ(get_core().get_sampled_totals().datagrams.delivered, delivered_count);

  std::vector<Peer> robots = fleet.gateways[0].config.robots;
  robots.erase(robots.begin() + 3);
  ASSERT_TRUE(get_core().set_robots(fleet.get_time(), robots));
  EXPECT_FALSE(get_core().sample_statistics(fleet.get_time(), PeerId{3}));
  EXPECT_EQ(get_core().get_sampled_totals().datagrams.delivered, delivered_count);
}

}  // namespace
}  // namespace mpdgram::endpoint
