#include "core/path/congestion/loss_trend.h"

#include <functional>

#include <gtest/gtest.h>

namespace mpdgram::congestion {
namespace {

class LossTrendTest : public testing::Test {
 protected:
  using Verdict = LossTrend::Verdict;

  /// Returns the first round among 1000 packets. `is_lost` takes a packet's index.
  std::optional<LossTrend::Round> complete_round(const std::function<bool(int)>& is_lost) {
    std::optional<LossTrend::Round> round;
    for (int index = 0; index < 1000 && !round; ++index) {
      round = trend.add_resolution(is_lost(index));
    }
    return round;
  }

  Verdict judge_round(double loss_ratio) {
    return trend.judge_round({loss_ratio, is_ongoing}, is_limited, has_queue);
  }

  /// Returns the first verdict in 100 rounds with `loss_ratio`.
  Verdict judge_persistent_loss(double loss_ratio) {
    Verdict verdict = Verdict::none;
    for (int index = 0; index < 100 && verdict == Verdict::none; ++index) {
      verdict = judge_round(loss_ratio);
    }
    return verdict;
  }

  LossTrend trend;
  bool is_ongoing = true;
  bool is_limited = false;
  bool has_queue = false;
};

TEST_F(LossTrendTest, RoundStartsOnlyAtLoss) {
  EXPECT_FALSE(complete_round([](int) { return false; }));
  EXPECT_FALSE(trend.add_resolution(true));
  EXPECT_EQ(trend.get_loss_count(), 1);
  EXPECT_TRUE(complete_round([](int) { return false; }));
  EXPECT_EQ(trend.get_loss_count(), 0);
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
  EXPECT_EQ(judge_persistent_loss(0.9), Verdict::none);
}

TEST_F(LossTrendTest, OneRoundNeverStartsLimit) {
  EXPECT_EQ(judge_round(0.9), Verdict::none);
  EXPECT_EQ(judge_round(0.9), Verdict::overload);
}

TEST_F(LossTrendTest, ModerateLossIsOverloadOnlyUnderLimit) {
  EXPECT_EQ(judge_persistent_loss(0.075), Verdict::none);
  is_limited = true;
  EXPECT_EQ(judge_persistent_loss(0.075), Verdict::overload);
}

TEST_F(LossTrendTest, ExperimentCompletesWithoutLoss) {
  ASSERT_EQ(judge_persistent_loss(0.25), Verdict::overload);
  const auto round = complete_round([](int) { return false; }).value();
  EXPECT_EQ(trend.judge_round(round, true, false), Verdict::none);
  EXPECT_EQ(judge_persistent_loss(0.25), Verdict::overload);
}

TEST_F(LossTrendTest, LossThatOutlastsReductionIsToleratedUntilLinkImproves) {
  ASSERT_EQ(judge_persistent_loss(0.25), Verdict::overload);
  EXPECT_EQ(judge_round(0.25), Verdict::unresponsive);
  EXPECT_EQ(judge_persistent_loss(0.25), Verdict::none);
  EXPECT_EQ(judge_persistent_loss(0.025), Verdict::none);
  EXPECT_EQ(judge_persistent_loss(0.25), Verdict::overload);
}

TEST_F(LossTrendTest, LossWithQueueIsNeverTolerated) {
  has_queue = true;
  ASSERT_EQ(judge_persistent_loss(0.25), Verdict::overload);
  EXPECT_EQ(judge_persistent_loss(0.25), Verdict::overload);
}

TEST_F(LossTrendTest, SevereLossIsNeverTolerated) {
  ASSERT_EQ(judge_persistent_loss(0.7), Verdict::overload);
  EXPECT_EQ(judge_persistent_loss(0.7), Verdict::overload);
}

}  // namespace
}  // namespace mpdgram::congestion
