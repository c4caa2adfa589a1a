#include "emulation/test_network.h"

namespace mpdgram::emulation {
namespace {

using testing::ElementsAre;

/// `keys` continue the table of the 8 Mbit/s bottleneck "b".
NetworkConfig make_bottleneck_config(const std::string& keys) {
  return make_test_config(
      "delay_ms = 20\nvia = ['b']\n[[bottleneck]]\nname = 'b'\nrate_mbps = 8\n" + keys);
}

std::vector<double> send_from_each_robot(NetworkConfig config) {
  TestNetwork network{std::move(config)};
  for (std::uint32_t robot = 0; robot < 4; ++robot) {
    network.schedule_packets(1, 0ms, 0ms, {.robot = robot});
  }
  return get_times_ms(network.collect_arrivals());
}

TEST(BottleneckTest, IsOneQueueForAllRobots) {
  EXPECT_THAT(send_from_each_robot(make_bottleneck_config("")), ElementsAre(21, 22, 23, 24));
}

TEST(BottleneckTest, HasOneQueuePerInstance) {
  EXPECT_THAT(send_from_each_robot(make_bottleneck_config("robots_per_instance = 3")),
              ElementsAre(21, 21, 22, 23));
}

TEST(BottleneckTest, SliceHasItsShareOfTheRate) {
  const auto is_even = [](std::uint32_t robot) { return robot % 2 == 0; };
  EXPECT_THAT(send_from_each_robot(slice_network(make_bottleneck_config(""), is_even)),
              ElementsAre(22, 24));
}

TEST(BottleneckTest, IsCrossedInReverseOrderOnTheDownlink) {
  // "fast" holds one packet, so it drops a burst unless "slow" has paced it.
  TestNetwork network{
      "delay_ms = 20\nvia = ['slow', 'fast']\n"
      "[[bottleneck]]\nname = 'slow'\nrate_mbps = 4\n"
      "[[bottleneck]]\nname = 'fast'\nrate_mbps = 8\nqueue_ms = 0"};
  network.schedule_packets(3, 0ms, 0ms);
  network.schedule_packets(3, 0ms, 0ms, kDownlink);
  const auto arrivals = network.collect_arrivals();
  EXPECT_THAT(get_times_ms(arrivals), ElementsAre(23, 25, 27));
  EXPECT_THAT(get_times_ms(arrivals, &Packet::time, Direction::down), ElementsAre(23));
}

TEST(BottleneckTest, ReportsUtilizationDelayAndDropsUnderOverload) {
  TestNetwork network{make_bottleneck_config(
      "queue_ms = 50\n[[event]]\nat_s = 5\nbottleneck = 'b'\nrate_mbps = 2")};
  network.schedule_packets(5000, 0ms, 2ms);
  network.collect_arrivals();
  EXPECT_NEAR(network.get_report_value("/bottlenecks/b/utilization"), (4.0 + 2) / (8 + 2), 0.01);
  EXPECT_NEAR(network.get_report_value("/bottlenecks/b/drop_ratio"), 0.24, 0.01);
  EXPECT_NEAR(network.get_report_value("/bottlenecks/b/queue_delay_p99_ms"), 196, 4);
}

TEST(BottleneckTest, CrossTrafficHasItsRateDuringItsEvent) {
  TestNetwork network{make_bottleneck_config(
      "[[event]]\nat_s = 2\nuntil_s = 7\nbottleneck = 'b'\ncross_traffic_mbps = 4")};
  EXPECT_TRUE(network.collect_arrivals().empty());
  EXPECT_NEAR(network.get_report_value("/bottlenecks/b/utilization"), 0.25, 0.02);
}

TEST(BottleneckTest, BulkFlowFillsTheQueueAndHalvesItsWindowOnLoss) {
  TestNetwork network{make_bottleneck_config("queue_ms = 50\nbulk_flows = 1")};
  network.schedule_packets(400, 2s, 20ms);
  EXPECT_GT(network.collect_arrivals().size(), 380);
  EXPECT_GT(network.get_report_value("/bottlenecks/b/utilization"), 0.9);
  std::vector<double> delays;
  for (int index = 20; index < 100; ++index) {
    delays.push_back(network.get_report_value("/bottlenecks/b/queue_delay_ms_timeline/" +
                                              std::to_string(index)));
  }
  EXPECT_LT(std::ranges::min(delays), 15);
  EXPECT_GT(std::ranges::max(delays), 45);
}

}  // namespace
}  // namespace mpdgram::emulation
