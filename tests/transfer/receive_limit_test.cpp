// How both ends behave while the gateway is overloaded or has a backlog.

#include <map>

#include <gtest/gtest.h>

#include "base/rate_limiter.h"
#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

class ReceiveLimitTest : public testing::Test, public TransferPair {
 protected:
  ReceiveLimitTest() { advance_time(200ms); }

  void set_limit(std::uint32_t rate, bool has_drops = false) {
    gateway.transfer->set_receive_limit(wire::ReceiveLimit{rate, 500, has_drops});
  }
  [[nodiscard]] std::size_t count_feedback_packets() const {
    return gateway.links[0].packet_count + gateway.links[1].packet_count;
  }
  /// Offers 600 datagrams in 3 s, of which the gateway takes 140 per second with a burst of 20.
  /// Returns how many the robot accepts.
  std::size_t count_accepted_despite_drops(bool has_drops) {
    offer_load(robot, 1s);
    set_limit(2000, has_drops);
    filter = [this, limiter = RateLimiter{}](const Host& /*sender*/,
                                             const path::OutgoingPacket& packet) mutable {
      return !packet.options.datagram || limiter.take_token(TimePoint{now}, {140, 20});
    };
    const std::size_t initial_count = robot.accepted_ids.size();
    offer_load(robot, 3s);
    return robot.accepted_ids.size() - initial_count;
  }
};

TEST_F(ReceiveLimitTest, DropsThatTheGatewayAnnouncesCauseNoRateLimit) {
  EXPECT_EQ(count_accepted_despite_drops(true), 600);
}

TEST_F(ReceiveLimitTest, OtherLossesLimitTheRate) {
  EXPECT_LT(count_accepted_despite_drops(false), 570);
}

TEST_F(ReceiveLimitTest, ThrottledStreamIsSentInBurstsAtTheLimitAndOnTime) {
  set_limit(50);
  offer_load(robot, 1s);
  std::map<TrueTime, int> burst_sizes;
  filter = [&](const Host& /*sender*/, const path::OutgoingPacket& packet) {
    if (packet.options.datagram) {
      ++burst_sizes[now];
    }
    return true;
  };
  const std::size_t initial_count = gateway.deliveries.size();
  offer_load(robot, 20s);
  const std::size_t delivered_count = gateway.deliveries.size() - initial_count;
  EXPECT_NEAR(delivered_count, 1000, 100);
  EXPECT_GE(delivered_count, 4 * burst_sizes.size());
  expect_complete_accounting(robot);
  EXPECT_EQ(gateway.deliveries.size(), robot.accepted_ids.size());
}

TEST_F(ReceiveLimitTest, HighPriorityIsNotHeldForABurst) {
  set_limit(50);
  offer_load(robot, 1s, {.priority = Priority::high});
  gateway.deliveries.clear();
  offer_load(robot, 1s, {.priority = Priority::high});
  ASSERT_GT(gateway.deliveries.size(), 190);
  const auto fastest = std::ranges::count_if(
      gateway.deliveries, [](const Delivery& delivery) { return delivery.true_age < 16ms; });
  const auto slowest = std::ranges::count_if(
      gateway.deliveries, [](const Delivery& delivery) { return delivery.true_age > 36ms; });
  EXPECT_GT(fastest, 0);
  EXPECT_EQ(slowest, 0);
}

TEST_F(ReceiveLimitTest, LowLimitNeedsLittleFeedbackButItsChangeIsReportedAtOnce) {
  constexpr Load kControl{.interval = 50ms, .priority = Priority::high};
  set_limit(20);
  offer_load(robot, 2s, kControl);
  const std::size_t initial_count = count_feedback_packets();
  offer_load(robot, 10s, kControl);
  EXPECT_LE(count_feedback_packets() - initial_count, 45);

  for (const std::uint32_t rate : {40, 10, 20, 10, 20, 10}) {
    const auto previous_rate = robot.transfer->get_send_rate(read_clock(robot)).bits_per_second;
    set_limit(rate);
    offer_load(robot, 150ms, kControl);
    EXPECT_NE(robot.transfer->get_send_rate(read_clock(robot)).bits_per_second, previous_rate);
  }
}

TEST_F(ReceiveLimitTest, PaddingDoesNotStartWhenTheLimitEnds) {
  constexpr Load kSparse{.interval = 200ms};
  std::size_t padded_count = 0;
  filter = [&](const Host& /*sender*/, const path::OutgoingPacket& packet) {
    padded_count += packet.padded_size > 0 ? 1 : 0;
    return true;
  };
  set_limit(50);
  advance_time(1s);
  offer_load(robot, 1s, kSparse);
  gateway.transfer->set_receive_limit(std::nullopt);
  offer_load(robot, 600ms, kSparse);
  EXPECT_EQ(padded_count, 0);
  offer_load(robot, 5s, kSparse);
  EXPECT_GT(padded_count, 0);
}

TEST_F(ReceiveLimitTest, WorkerWithManyConnectionsProbesEachOneLessOften) {
  const auto count_probes = [this](std::size_t connection_count) {
    gateway.context.connection_count = connection_count;
    std::size_t probe_count = 0;
    filter = [&](const Host& sender, const path::OutgoingPacket& packet) {
      probe_count += &sender == &gateway && packet.options.feedback->is_probe ? 1 : 0;
      return true;
    };
    offer_load(robot, 20s, {.interval = 200ms});
    filter = {};
    return probe_count;
  };
  EXPECT_GE(count_probes(500), 28);
  EXPECT_LE(count_probes(3000), 12);
}

TEST_F(ReceiveLimitTest, GatewayWithBacklogNeitherProbesNorReportsMissingFrames) {
  offer_load(robot, 3s, {.interval = 100ms});
  gateway.context.has_backlog = true;
  robot.is_suspended = true;
  advance_time(100ms);  // The acknowledgements that were requested.
  const std::size_t initial_count = count_feedback_packets();
  advance_time(1500ms);
  EXPECT_EQ(count_feedback_packets(), initial_count);

  gateway.context.has_backlog = false;
  advance_time(1300ms);
  EXPECT_GT(count_feedback_packets(), initial_count);
}

}  // namespace
}  // namespace mpdgram::connection
