#include <algorithm>
#include <cmath>
#include <set>

#include "base/duration_math.h"
#include "emulation/test_network.h"

namespace mpdgram::emulation {
namespace {

/// Returns the time that each packet in `direction` took, and expects them to be in order.
std::vector<double> collect_delays_ms(TestNetwork& network, Direction direction = Direction::up) {
  std::vector<double> delays;
  TimePoint previous_send_time = TimePoint::min();
  for (const Packet& packet : network.collect_arrivals()) {
    if (packet.flow.direction == direction) {
      EXPECT_LE(std::exchange(previous_send_time, packet.send_time), packet.send_time);
      delays.push_back(to_milliseconds(packet.time - packet.send_time));
    }
  }
  return delays;
}

TEST(ModemTest, UplinkPacketsLeaveOnTheGrantCycle) {
  TestNetwork network{"delay_ms = 10\ngrant_interval_ms = 20"};
  network.schedule_packets(1000, 0ms, 1ms);
  const auto times = get_times_ms(network.collect_arrivals());
  ASSERT_EQ(times.size(), 1000);
  for (const double time : times) {
    EXPECT_NEAR(std::remainder(time - times[0], 20), 0, 1e-6);
  }
  EXPECT_NEAR(times.back(), 1019, 10);
}

TEST(ModemTest, BacklogIsServedAtTheFullRateDespiteGrants) {
  TestNetwork network{"delay_ms = 10\nrate_mbps = 8\ngrant_interval_ms = 20"};
  network.schedule_packets(100, 0ms, 0ms);
  const auto delays = collect_delays_ms(network);
  EXPECT_NEAR(delays.at(99) - delays.at(0), 99, 0.01);
}

TEST(ModemTest, OnlyUplinkPacketAfterPauseNeedsSchedulingRequest) {
  TestNetwork network{"delay_ms = 10\ngrant_request_ms = 30\ngrant_timeout_ms = 60"};
  network.schedule_packets(3, 0ms, 50ms);
  network.schedule_packets(1, 200ms, 0ms);
  network.schedule_packets(20, 0ms, 10ms, kDownlink);
  EXPECT_THAT(collect_delays_ms(network), testing::ElementsAre(40, 10, 10, 40));
}

TEST(ModemTest, HarqDelaysByWholeRoundsAndLosesNothing) {
  TestNetwork network{"delay_ms = 10\nharq_percent = 50"};
  network.schedule_packets(400, 0ms, 25ms);
  const auto delays = collect_delays_ms(network);
  EXPECT_EQ(delays.size(), 400);
  EXPECT_THAT(std::set(delays.begin(), delays.end()), testing::ElementsAre(10, 18, 26, 34));
  EXPECT_NEAR(std::ranges::count(delays, 10), 200, 40);
}

TEST(ModemTest, HarqBlocksLaterPackets) {
  TestNetwork network{"delay_ms = 10\nharq_percent = 50"};
  network.schedule_packets(400, 0ms, 1ms);
  EXPECT_LT(std::ranges::count(collect_delays_ms(network), 10), 20);
}

TEST(ModemTest, SparseDownlinkPacketsWaitForTheDrxCycle) {
  TestNetwork network{"delay_ms = 10\ndrx_cycle_ms = 320"};
  network.schedule_packets(1, 0ms, 0ms);
  network.schedule_packets(16, 1s, 500ms, kDownlink);
  const auto delays = collect_delays_ms(network, Direction::down);
  ASSERT_EQ(delays.size(), 16);
  EXPECT_NEAR(std::ranges::max(delays), 310, 10);
  EXPECT_EQ(network.get_report_value("/packets/down"), 16);
}

TEST(ModemTest, UplinkTrafficPreventsDrx) {
  TestNetwork network{"delay_ms = 10\ndrx_cycle_ms = 320"};
  network.schedule_packets(100, 0ms, 90ms);
  network.schedule_packets(16, 1s, 500ms, kDownlink);
  EXPECT_EQ(collect_delays_ms(network, Direction::down), std::vector<double>(16, 10));
}

TEST(ModemTest, UplinkPacketReleasesWaitingDownlinkPackets) {
  TestNetwork network{"delay_ms = 10\ndrx_cycle_ms = 10240"};
  network.schedule_packets(2, 0ms, 1050ms);
  network.schedule_packets(2, 1s, 20ms, kDownlink);
  EXPECT_THAT(collect_delays_ms(network, Direction::down), testing::ElementsAre(61, 41));
}

TEST(ModemTest, PromotionFromIdleModeDelaysBothDirections) {
  TestNetwork network{"delay_ms = 10\nidle_timeout_s = 2\npromotion_ms = 80"};
  network.schedule_packets(2, 0ms, 1900ms);
  network.schedule_packets(1, 5s, 0ms, kDownlink);
  network.schedule_packets(1, 5030ms, 0ms);
  EXPECT_THAT(collect_delays_ms(network), testing::ElementsAre(90, 10, 60));
}

TEST(ModemTest, HandoversStallTheLinkWithoutLoss) {
  for (const std::string rate : {"", "rate_mbps = 80\n"}) {
    TestNetwork network{rate + "delay_ms = 10\nhandovers_per_minute = 60\nhandover_ms = 50"};
    network.schedule_packets(2000, 0ms, 5ms);
    const auto delays = collect_delays_ms(network);
    EXPECT_EQ(delays.size(), 2000);
    EXPECT_NEAR(std::ranges::max(delays), 58, 3);
    EXPECT_NEAR(std::ranges::count_if(delays, [](double delay) { return delay > 11; }), 100, 12);
  }
}

TEST(ModemTest, EachCellHasItsOwnDelay) {
  TestNetwork network{
      "delay_ms = 10\nhandovers_per_minute = 60\nhandover_ms = 0\ncell_delay_ms = 20"};
  network.schedule_packets(400, 0ms, 25ms);
  const auto delays = collect_delays_ms(network);
  EXPECT_NEAR(std::set(delays.begin(), delays.end()).size(), 11, 1);
  EXPECT_THAT(delays, testing::Each(testing::DoubleNear(20, 10)));
}

}  // namespace
}  // namespace mpdgram::emulation
