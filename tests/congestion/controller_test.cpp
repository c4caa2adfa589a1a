// The controllers in a closed loop, on the only path of a connection.

#include <gtest/gtest.h>

#include "core/path/congestion/delay_target.h"
#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

/// 5.2 Mbit/s with headers.
constexpr Load kLoad{.interval = 2ms, .priority = Priority::low};

struct SinglePathPair : TransferPair {
  explicit SinglePathPair(double rate_mbps, CongestionKind kind = CongestionKind::delay_target)
      : TransferPair({.policy = {.congestion = kind}, .path_delays = {20ms}}) {
    link.rate_mbps = rate_mbps;
    advance_time(200ms);
    offer_load(robot, 5s, kLoad);
  }

  double measure_ratio(Duration duration = 5s) {
    return measure_delivery_ratio(robot, duration, kLoad);
  }

  Duration measure_mean_queue_delay() {
    Duration sum{};
    for (int index = 0; index < 500; ++index) {
      offer_load(robot, 10ms, kLoad);
      sum += std::max(link.busy_until, now) - now;
    }
    return sum / 500;
  }

  Link& link = robot.links[0];
};

class ControllerTest : public testing::TestWithParam<CongestionKind> {};

INSTANTIATE_TEST_SUITE_P(Kinds, ControllerTest,
                         testing::Values(CongestionKind::delay_target, CongestionKind::ccid2));

TEST_P(ControllerTest, FollowsCapacityDownAndUp) {
  SinglePathPair pair{20, GetParam()};
  EXPECT_EQ(pair.measure_ratio(), 1);
  pair.link.rate_mbps = 2.6;
  pair.offer_load(pair.robot, 2s, kLoad);
  EXPECT_GE(pair.measure_ratio(), 0.5 * 0.85);
  pair.link.rate_mbps = 20;
  pair.offer_load(pair.robot, 3s, kLoad);
  EXPECT_GE(pair.measure_ratio(), 0.99);
}

TEST_P(ControllerTest, StopsSendingWithoutFeedback) {
  SinglePathPair pair{20, GetParam()};
  pair.gateway.links[0].loss_ratio = 1;
  pair.offer_load(pair.robot, 1s, kLoad);
  EXPECT_EQ(pair.measure_ratio(1s), 0);
}

TEST(DelayTargetTest, QueueStaysShortThroughLongOverload) {
  SinglePathPair pair{2.6};
  EXPECT_LT(pair.measure_mean_queue_delay() / 1ms, 50);
  pair.offer_load(pair.robot, 2min, kLoad);
  EXPECT_LT(pair.measure_mean_queue_delay() / 1ms, 50);
}

TEST(DelayTargetTest, RandomLossLowersOnlyTheRateOfCcid2) {
  SinglePathPair pair{20};
  SinglePathPair reference{20, CongestionKind::ccid2};
  pair.link.loss_ratio = reference.link.loss_ratio = 0.05;
  EXPECT_GE(pair.measure_ratio(20s), 0.94);
  EXPECT_LT(reference.measure_ratio(), 0.5);
}

TEST(DelayTargetTest, InheritedAbsenceOfLimitReplacesLimitOfStandby) {
  const estimation::PathModel model;
  const congestion::PathConditions path{.now = TimePoint{1h}, .model = model};
  const path::EndpointContext endpoint;
  congestion::DelayTarget controller{endpoint.mechanisms};
  controller.inherit_limit(path, {wire::LimitSummary::Kind::congested, 12'000});
  ASSERT_FALSE(std::isinf(controller.get_rate_limit(path.now, 40ms)));
  controller.inherit_limit(path, {});
  EXPECT_TRUE(std::isinf(controller.get_rate_limit(path.now, 40ms)));
}

TEST(DelayTargetTest, InheritedPolicerKeepsItsTokens) {
  const estimation::PathModel model;
  const congestion::PathConditions path{.now = TimePoint{1h}, .model = model};
  const path::EndpointContext endpoint;
  congestion::DelayTarget previous{endpoint.mechanisms};
  previous.handle_shaper(path.now - 1s, {.rate = 100'000, .depth = 20'000});
  congestion::DelayTarget next{endpoint.mechanisms};
  next.inherit_limit(path, previous.summarize_limit(path.now));
  const congestion::SendLimit limit = next.get_limit(path.now, Priority::normal, {});
  EXPECT_GT(limit.tokens, 19'000);
  EXPECT_GT(limit.credit, 0);
}

TEST(DelayTargetTest, IdlePathTakesFullLoadAtOnce) {
  SinglePathPair pair{20};
  pair.advance_time(30s);
  EXPECT_EQ(pair.measure_ratio(500ms), 1);
}

}  // namespace
}  // namespace mpdgram::connection
