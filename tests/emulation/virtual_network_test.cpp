#include <algorithm>

#include "emulation/test_network.h"
#include "lab/emulation/virtual_address.h"

namespace mpdgram::emulation {
namespace {

/// Returns the arrivals at each endpoint in turn, on a network with every kind of random draw.
auto run_random_network(std::uint64_t seed, std::size_t shard_count) {
  NetworkConfig config = make_test_config(
      "delay_ms = [20, 40]\njitter_ms = 5\nloss_percent = 5\nrate_mbps = 6\nreorder_percent = 5\n"
      "grant_interval_ms = 5\nharq_percent = 10\ndrx_cycle_ms = 20\ndrx_inactivity_ms = 0\n"
      "drx_on_ms = 1\nhandovers_per_minute = 200\n"
      "duplicate_percent = 5\ncorrupt_percent = 5\nreplay_percent = 5\nvia = ['b']\n"
      "[[bottleneck]]\nname = 'b'\nrate_mbps = 12\ncross_traffic_mbps = 2\nbulk_flows = 1");
  config.seed = seed;
  TestNetwork network{config, shard_count};
  for (std::uint32_t robot = 0; robot < 4; ++robot) {
    for (const std::uint16_t gateway : {1, 0}) {
      for (const Direction direction : kDirections) {
        network.schedule_packets(300, 0ms, 3ms, {robot, gateway, 1, 0, direction});
      }
    }
  }
  auto packets = network.collect_arrivals();
  std::ranges::stable_sort(packets, {}, [](const Packet& packet) {
    const Flow& flow = packet.flow;
    return std::pair{flow.direction, flow.direction == Direction::up ? flow.gateway : flow.robot};
  });
  std::vector<std::tuple<TimePoint, Flow, std::vector<std::byte>>> arrivals(packets.size());
  std::ranges::transform(packets, arrivals.begin(), [](const Packet& packet) {
    return std::tuple{packet.time, packet.flow, packet.bytes};
  });
  return arrivals;
}

TEST(VirtualNetworkTest, ArrivalsDependOnTheSeedAndNotOnTheShardCount) {
  const auto expected = run_random_network(1, 1);
  EXPECT_GT(expected.size(), 2000);
  EXPECT_TRUE(run_random_network(1, 2) == expected);
  EXPECT_TRUE(run_random_network(1, 3) == expected);
  EXPECT_FALSE(run_random_network(2, 1) == expected);
}

TEST(VirtualNetworkTest, WindowIsTheSmallestDelayOfPathsEventsAndTraces) {
  const auto get_window = [](const std::string& keys) {
    return make_virtual_network(make_test_config(keys, "time_ms,delay_ms\n0,9\n1,4"), {})
        ->get_max_window();
  };
  EXPECT_EQ(get_window("delay_ms = 20\n[path.down]\ndelay_ms = 7"), 7ms);
  EXPECT_EQ(get_window("delay_ms = 20\n[[event]]\nat_s = 1\npath = 'p'\ndelay_ms = 3"), 3ms);
  EXPECT_EQ(get_window("delay_ms = 20\ntrace = 'trace.csv'"), 4ms);
  EXPECT_EQ(get_window(""), kMinDelay);
}

TEST(VirtualNetworkTest, TotalsExcludeWarmupAndDrainWhileTimelineIncludesWarmup) {
  NetworkConfig config = make_test_config("delay_ms = 20");
  config.warmup = 2s;
  TestNetwork network{config};
  network.schedule_packets(12, 50ms, 1s);
  network.collect_arrivals();
  EXPECT_EQ(network.get_report_value("/paths/p/wire_bytes"), 8000);
  EXPECT_EQ(network.get_report_value("/paths/p/wire_bytes_timeline/10"), 1000);
}

TEST(VirtualAddressTest, ReplyToAnArrivalTakesTheReverseFlow) {
  const Flow uplink{.robot = 99'999, .gateway = 700, .mapping = 5, .path = 15};
  const auto downlink = find_downlink_flow(700, get_arrival_route({.flow = uplink}));
  ASSERT_EQ(downlink, (Flow{99'999, 700, 5, 15, Direction::down}));
  EXPECT_EQ(find_uplink_flow(99'999, get_arrival_route({.flow = *downlink})),
            (Flow{99'999, 700, 0, 15}));
}

}  // namespace
}  // namespace mpdgram::emulation
