#include "core/path/congestion/reduction.h"

#include <gtest/gtest.h>

namespace mpdgram::congestion {
namespace {

class ReductionTest : public testing::Test {
 protected:
  using Classification = Reduction::Classification;

  static constexpr TimePoint kTime{1h};
  static constexpr QueueTrend::Sample kCause{kTime - 60ms, 40ms};

  /// `send_offset` is relative to the reduction.
  Classification add_sample(Duration send_offset, Duration delay) {
    return reduction.add_sample({kTime + send_offset, delay});
  }

  Reduction reduction{kTime, kCause, 0.5};
};

TEST_F(ReductionTest, DefaultInstanceIsSettledWithoutClassification) {
  reduction = {};
  EXPECT_TRUE(reduction.has_settled(kTime));
  EXPECT_EQ(add_sample(0ms, 40ms), Classification::none);
}

TEST_F(ReductionTest, SpuriousIfDelayWasLevelBeforeReduction) {
  EXPECT_EQ(add_sample(-20ms, 40ms), Classification::spurious);
  EXPECT_EQ(add_sample(1s, 40ms), Classification::none);
}

TEST_F(ReductionTest, NeverSpuriousWithoutExpectedSlope) {
  reduction = {kTime, kCause, 0};
  EXPECT_EQ(add_sample(-20ms, 40ms), Classification::none);
}

TEST_F(ReductionTest, EffectiveOnceQueueHasHalved) {
  EXPECT_EQ(add_sample(-20ms, 60ms), Classification::none);
  EXPECT_EQ(add_sample(10ms, 90ms), Classification::none);
  EXPECT_EQ(add_sample(30ms, 85ms), Classification::none);
  EXPECT_EQ(add_sample(80ms, 45ms), Classification::effective);
  EXPECT_EQ(add_sample(120ms, 10ms), Classification::none);
}

TEST_F(ReductionTest, IneffectiveIfQueueOutlastsDrain) {
  const Duration drain_time = reduction.extend_drain(200ms);
  EXPECT_EQ(add_sample(drain_time, 200ms), Classification::none);
  EXPECT_EQ(add_sample(drain_time + 500ms, 200ms), Classification::ineffective);
}

TEST_F(ReductionTest, LevelDelayOfOverflowingQueueDoesNotInvalidateReduction) {
  reduction.count_losses(5);
  EXPECT_EQ(add_sample(-20ms, 40ms), Classification::none);
  EXPECT_EQ(add_sample(1s, 40ms), Classification::effective);
}

TEST_F(ReductionTest, SingleLossIsNotOverflow) {
  reduction.count_losses(1);
  EXPECT_EQ(add_sample(-20ms, 40ms), Classification::spurious);
}

TEST_F(ReductionTest, DrainCoversLongestQueueUpToLimit) {
  const Duration initial_time = reduction.extend_drain(50ms);
  EXPECT_GE(initial_time, 50ms);
  EXPECT_EQ(reduction.extend_drain(30ms), 0ms);
  const Duration extension = reduction.extend_drain(10s);
  EXPECT_GT(extension, 0ms);
  EXPECT_LT(extension, 1s);
  EXPECT_EQ(reduction.get_drain_end(), kTime + initial_time + extension);
}

TEST_F(ReductionTest, SlopeNeedsPacketSentWellAfterCauseAndBeforeReduction) {
  EXPECT_EQ(reduction.measure_slope({kTime - 55ms, 50ms}), std::nullopt);
  EXPECT_EQ(reduction.measure_slope({kTime - 20ms, 50ms}), 0.25);
  EXPECT_EQ(reduction.measure_slope({kTime, 50ms}), std::nullopt);
}

}  // namespace
}  // namespace mpdgram::congestion
