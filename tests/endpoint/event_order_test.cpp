// Each event of a connection comes between its Connected and its Reset.

#include <gmock/gmock.h>

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

TEST(EventOrderTest, ShortConnectionsUnderLossHaveNoEventWithoutConnected) {
  const std::array<std::byte, 10> bytes{};
  const std::array<Payload, 3> batch{bytes, bytes, bytes};
  std::size_t gap_count = 0;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    TestFleet fleet{{.path_delays = {15ms}, .loss_ratio = 0.35, .seed = seed}};
    TestRobot& robot = fleet.robots[0];
    fleet.start_all(0s);
    for (int step = 0; step < 10'000 && robot.events.empty(); ++step) {
      fleet.run_for(1ms);
    }
    ASSERT_TRUE(robot.get_core().send_batch(fleet.get_time(), batch, {}));
    fleet.flush_node(robot);
    robot.get_core().abort(fleet.get_time());
    fleet.flush_node(robot);
    fleet.run_for(6s);
    if (const auto& events = fleet.gateways[0].events; !events.empty()) {
      ASSERT_TRUE(std::holds_alternative<Connected>(events.front().value));
      ASSERT_TRUE(std::holds_alternative<Reset>(events.back().value));
      gap_count += fleet.gateways[0].find_events<Gap>().size();
    }
  }
  EXPECT_GT(gap_count, 0U);
}

}  // namespace
}  // namespace mpdgram::endpoint
