#include "core/send/frame_predictor.h"

#include <vector>

#include <gmock/gmock.h>

namespace mpdgram::send {
namespace {

class FramePredictorTest : public testing::Test {
 protected:
  static constexpr Duration kPeriod = 40ms;

  struct Offer {
    Duration offset;
    std::size_t batch_size;
  };

  /// Repeats `offers` in each period, and advances `now` to the start of the next one.
  void offer_periods(const std::vector<Offer>& offers, int period_count = 50) {
    for (int index = 0; index < period_count; ++index, now += kPeriod) {
      for (const Offer& offer : offers) {
        predictor.handle_offer(now + offer.offset, offer.batch_size);
      }
    }
  }

  TimePoint now{1h};
  FramePredictor predictor;
};

TEST_F(FramePredictorTest, PredictsOnlyWhileSourceIsActive) {
  EXPECT_EQ(predictor.predict_frame(now), std::nullopt);
  offer_periods({{0ms, 5}});
  EXPECT_EQ(predictor.predict_frame(now - 15ms), now);
  EXPECT_EQ(predictor.predict_frame(now), now);
  EXPECT_EQ(predictor.predict_frame(now + 1ns), now + kPeriod);
  EXPECT_EQ(predictor.predict_frame(now + 5s), std::nullopt);
}

TEST_F(FramePredictorTest, SingleDatagramsAreFramesOnlyWithoutBatches) {
  offer_periods({{0ms, 5}, {20ms, 1}});
  EXPECT_EQ(predictor.predict_frame(now + 1ms), now + kPeriod);
  offer_periods({{20ms, 1}});
  EXPECT_EQ(predictor.predict_frame(now + 1ms), now + 20ms);
}

TEST_F(FramePredictorTest, ConsecutiveCallsAreOneFrame) {
  offer_periods({{0us, 1}, {50us, 1}, {100us, 1}, {150us, 1}, {200us, 1}});
  EXPECT_EQ(predictor.predict_frame(now - 15ms), now);
}

TEST_F(FramePredictorTest, PredictionOutlastsMissingFrame) {
  offer_periods({{0ms, 5}});
  now += kPeriod;
  for (int index = 0; index < 30; ++index) {
    offer_periods({{0ms, 5}}, 1);
    const TimePoint time = predictor.predict_frame(now - 15ms).value();
    EXPECT_EQ(to_milliseconds((time - now) % kPeriod), 0) << index;
  }
}

TEST_F(FramePredictorTest, FollowsOneOfTwoCameras) {
  offer_periods({{0ms, 5}, {9ms, 5}});
  EXPECT_THAT(predictor.predict_frame(now - 15ms).value(), testing::AnyOf(now, now + 9ms));
}

TEST_F(FramePredictorTest, UnpredictedFrameMakesSourceAperiodicForOneSecond) {
  offer_periods({{0ms, 5}});
  EXPECT_TRUE(predictor.is_periodic(now));
  offer_periods({{0ms, 5}, {20ms, 5}}, 1);
  EXPECT_FALSE(predictor.is_periodic(now));
  offer_periods({{0ms, 5}});
  EXPECT_TRUE(predictor.is_periodic(now));
}

TEST_F(FramePredictorTest, AperiodicFramesAreNotPredicted) {
  for (Duration interval = 2ms; interval < 500ms; interval = interval * 5 / 4) {
    now += interval;
    predictor.handle_offer(now, 5);
    EXPECT_EQ(predictor.predict_frame(now), std::nullopt);
  }
}

}  // namespace
}  // namespace mpdgram::send
