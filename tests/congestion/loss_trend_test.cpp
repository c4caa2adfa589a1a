#include "core/path/congestion/loss_trend.h"

#include <functional>

#include <gtest/gtest.h>

namespace mpdgram::congestion {
namespace {

class LossTrendTest : public testing::Test {
 protected:
  using Classification = LossTrend::Classification;

  std::optional<LossTrend::Round> add_packet(bool is_lost, std::uint16_t size = 200) {
    using enum estimation::PacketStatus;
    estimation::SentPacket packet{.is_data = true};
    packet.size = size;
    packet.status = is_lost ? missing : acknowledged;
    return trend.add_resolution(packet);
  }

  /// Returns the first round among 1000 packets. `is_lost` takes a packet's index.
  std::optional<LossTrend::Round> complete_round(const std::function<bool(int)>& is_lost) {
    std::optional<LossTrend::Round> round;
    for (int index = 0; index < 1000 && !round; ++index) {
      round = add_packet(is_lost(index));
    }
    return round;
  }

  Classification classify_round(double loss_ratio) {
    return trend.classify_round({loss_ratio, is_ongoing}, {is_limited, has_queue});
  }

  /// Returns the first classification in 100 rounds with `loss_ratio`.
  Classification classify_persistent_loss(double loss_ratio) {
    Classification classification = Classification::none;
    for (int index = 0; index < 100 && classification == Classification::none; ++index) {
      classification = classify_round(loss_ratio);
    }
    return classification;
  }

  LossTrend trend;
  bool is_ongoing = true;
  bool is_limited = false;
  bool has_queue = false;
};

TEST_F(LossTrendTest, RoundStartsOnlyAtLoss) {
  EXPECT_FALSE(complete_round([](int) { return false; }));
  EXPECT_FALSE(add_packet(true));
  EXPECT_TRUE(complete_round([](int) { return false; }));
  EXPECT_FALSE(complete_round([](int) { return false; }));
}

TEST_F(LossTrendTest, PeriodicLossIsOngoing) {
  const auto round = complete_round([](int index) { return index % 4 == 0; }).value();
  EXPECT_DOUBLE_EQ(round.loss_ratio, 0.25);
  EXPECT_TRUE(round.is_ongoing);
}

TEST_F(LossTrendTest, OutageAndFinishedLossAreNotOngoing) {
  EXPECT_FALSE(complete_round([](int) { return true; }).value().is_ongoing);
  EXPECT_FALSE(
      complete_round([](int index) { return index < 16 && index % 2 == 0; }).value().is_ongoing);
}

TEST_F(LossTrendTest, LossThatIsNotOngoingIsNeverOverload) {
  is_ongoing = false;
  EXPECT_EQ(classify_persistent_loss(0.9), Classification::none);
}

TEST_F(LossTrendTest, OneRoundNeverStartsLimit) {
  EXPECT_EQ(classify_round(0.9), Classification::none);
  EXPECT_EQ(classify_round(0.9), Classification::overload);
}

TEST_F(LossTrendTest, ModerateLossIsOverloadOnlyUnderLimit) {
  EXPECT_EQ(classify_persistent_loss(0.075), Classification::none);
  is_limited = true;
  EXPECT_EQ(classify_persistent_loss(0.075), Classification::overload);
}

TEST_F(LossTrendTest, ExperimentCompletesWithoutLoss) {
  ASSERT_EQ(classify_persistent_loss(0.25), Classification::overload);
  const auto round = complete_round([](int) { return false; }).value();
  EXPECT_EQ(trend.classify_round(round, {.is_limited = true}), Classification::none);
  EXPECT_EQ(classify_persistent_loss(0.25), Classification::overload);
}

TEST_F(LossTrendTest, LossThatOutlastsReductionIsToleratedUntilLinkImproves) {
  ASSERT_EQ(classify_persistent_loss(0.25), Classification::overload);
  EXPECT_EQ(classify_round(0.25), Classification::unresponsive);
  EXPECT_EQ(classify_persistent_loss(0.25), Classification::none);
  EXPECT_EQ(classify_persistent_loss(0.025), Classification::none);
  EXPECT_EQ(classify_persistent_loss(0.25), Classification::overload);
}

TEST_F(LossTrendTest, LossOfOnlyLargePacketsSinceStartNeedsThreeExperiments) {
  for (int index = 0; index < 20; ++index) {
    std::ignore = add_packet(index % 4 == 0, 1300);
    std::ignore = add_packet(false);
  }
  ASSERT_EQ(classify_persistent_loss(0.25), Classification::overload);
  EXPECT_EQ(classify_round(0.25), Classification::hidden_queue);
  EXPECT_EQ(classify_round(0.25), Classification::hidden_queue);
  EXPECT_EQ(classify_round(0.25), Classification::unresponsive);
}

TEST_F(LossTrendTest, LossWithQueueIsNeverTolerated) {
  has_queue = true;
  ASSERT_EQ(classify_persistent_loss(0.25), Classification::overload);
  EXPECT_EQ(classify_persistent_loss(0.25), Classification::overload);
}

TEST_F(LossTrendTest, SevereLossIsNeverTolerated) {
  ASSERT_EQ(classify_persistent_loss(0.7), Classification::overload);
  EXPECT_EQ(classify_persistent_loss(0.7), Classification::overload);
}

}  // namespace
}  // namespace mpdgram::congestion
