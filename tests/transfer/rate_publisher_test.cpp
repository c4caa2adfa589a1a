#include <gtest/gtest.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

/// 4.8 Mbit/s on two links of 30 Mbit/s.
class RatePublisherTest : public testing::Test, public TransferPair {
 protected:
  static constexpr Load kLoad{.interval = 10ms, .batch_size = 5};

  RatePublisherTest() {
    robot.links[0].rate_mbps = 30;
    robot.links[1].rate_mbps = 30;
    offer_load(robot, 3s, kLoad);
  }

  /// Delays the first `link_count` uplinks for a moment, as a queue in front of them would.
  void queue_briefly(std::size_t link_count) {
    for (const Duration extra_delay : {40ms, -40ms}) {
      for (Link& link : std::span{robot.links}.first(link_count)) {
        link.delay += extra_delay;
      }
      offer_load(robot, 200ms, kLoad);
    }
  }

  double measure_megabits_per_second(Duration wait_duration) {
    offer_load(robot, wait_duration, kLoad);
    return 1e-6 * static_cast<double>(get_statistics(robot).send_rate.bits_per_second);
  }
};

TEST_F(RatePublisherTest, RateStaysNearThroughputAfterQueueOnAllPaths) {
  queue_briefly(2);
  EXPECT_LT(measure_megabits_per_second(2500ms), 6);
  EXPECT_GT(measure_megabits_per_second(3s), 7);
}

TEST_F(RatePublisherTest, RateReturnsAtOnceAfterQueueOnOnePath) {
  queue_briefly(1);
  EXPECT_GT(measure_megabits_per_second(2500ms), 7);
}

TEST(RatePublisherBoundTest, QueueOfFirstBurstStartsNoPlateau) {
  TransferPair pair;
  pair.offer_load(pair.robot, 2s, {.interval = 20ms, .payload_size = 200});
  for (const Duration extra_delay : {40ms, -40ms}) {
    for (Link& link : pair.robot.links) {
      link.rate_mbps = 30;
      link.delay += extra_delay;
    }
    pair.offer_load(pair.robot, 200ms, {.interval = 10ms, .batch_size = 5});
  }
  pair.offer_load(pair.robot, 2s, {.interval = 10ms, .batch_size = 5});
  EXPECT_GT(pair.get_statistics(pair.robot).send_rate.bits_per_second, 7'000'000U);
}

TEST(RatePublisherBoundTest, ThroughputBoundsRateOfLinkThatReleasesPacketsTogether) {
  TransferPair pair{{.path_delays = {15ms}}};
  pair.robot.links[0].release_interval = 10ms;
  pair.offer_load(pair.robot, 4s, {.interval = 40ms, .batch_size = 17});  // 4.1 Mbit/s.
  const auto rate = pair.get_statistics(pair.robot).send_rate.bits_per_second;
  EXPECT_GT(rate, 4'100'000U);
  EXPECT_LT(rate, 8'200'000U);
}

}  // namespace
}  // namespace mpdgram::connection
