#include <gtest/gtest.h>

#include "bindings/gstreamer/pipeline_delay.h"
#include "bindings/gstreamer/timestamp_mapper.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;

class PipelineDelayTest : public testing::Test {
 protected:
  PipelineDelayTest() { charge_frames(20, 33ms, 0ms); }

  /// Returns the part of the last frame's age that counts against its lifetime.
  Duration charge_frames(int count, Duration first_age, Duration step) {
    Duration charged_age{};
    for (Duration age = first_age; count > 0; --count, age += step) {
      charged_age = age - estimator_.update_delay(age);
    }
    return charged_age;
  }

  PipelineDelayEstimator estimator_;
};

TEST_F(PipelineDelayTest, ChargesOnlyTheExcessOverTheSteadyDelay) {
  EXPECT_EQ(charge_frames(1, 33ms, 0ms), 0ms);
  EXPECT_EQ(charge_frames(1, 233ms, 0ms), 200ms);
  EXPECT_EQ(charge_frames(1, 33ms, 0ms), 0ms);
}

TEST_F(PipelineDelayTest, ChargesEveryFrameOfADrainingBacklog) {
  for (Duration age = 2033ms; age > 33ms; age -= 20ms) {
    EXPECT_EQ(charge_frames(1, age, 0ms), age - 33ms);
  }
}

TEST_F(PipelineDelayTest, ChargesABacklogThatASecondStallInterrupts) {
  charge_frames(20, 3033ms, -25ms);
  for (Duration age = 2683ms; age > 33ms; age -= 25ms) {
    ASSERT_EQ(charge_frames(1, age, 0ms), age - 33ms);
  }
}

TEST_F(PipelineDelayTest, AcceptsALongerDelayOfFramesThatComeInBursts) {
  for (int burst = 0; burst < 40; ++burst) {
    charge_frames(4, 1099ms, -33ms);
  }
  EXPECT_EQ(charge_frames(4, 1099ms, -33ms), 0ms);
}

TEST_F(PipelineDelayTest, FollowsTheGrowingLagOfFramesThatComeInBursts) {
  for (int burst = 0; burst < 60; ++burst) {
    EXPECT_LE(charge_frames(3, 99ms + burst * 7ms, -33ms), 21ms);
  }
}

TEST_F(PipelineDelayTest, AcceptsTheLagOfCountedTimestampsAfterAPause) {
  EXPECT_EQ(charge_frames(7, 233ms, 0ms), 200ms);
  EXPECT_EQ(charge_frames(1, 233ms, 0ms), 0ms);
}

TEST_F(PipelineDelayTest, FollowsCountedTimestampsAtHalfTheDeclaredFrameRate) {
  EXPECT_EQ(charge_frames(10, 66ms, 33ms), 0ms);
  EXPECT_EQ(charge_frames(1, 66ms + 10 * 33ms + 200ms, 0ms), 200ms);
}

FrameMessage make_frame(Duration presentation_time, Duration decode_time,
                        MessageType type = MessageType::delta_frame) {
  return {.type = type, .presentation_time = presentation_time, .decode_time = decode_time};
}

TEST(TimestampMapperTest, KeepsOffsetThroughJitterAndFollowsDrift) {
  TimestampMapper mapper;
  EXPECT_EQ(mapper.update_offset(make_frame(1h, 1h, MessageType::keyframe), 1s, 100ms), 1s - 1h);
  EXPECT_EQ(mapper.update_offset(make_frame(1h + 1s, 1h + 1s), 2090ms, 100ms), 1s - 1h);
  EXPECT_EQ(mapper.update_offset(make_frame(1h + 2s, 1h + 2s), 3200ms, 100ms), 1200ms - 1h);
}

TEST(TimestampMapperTest, ChangesOffsetOfReorderedFramesOnlyAtKeyframe) {
  TimestampMapper mapper;
  EXPECT_EQ(mapper.update_offset(make_frame(0ms, -66ms, MessageType::keyframe), 0ms, 100ms), 66ms);
  EXPECT_EQ(mapper.update_offset(make_frame(100ms, -33ms), 33ms, 100ms), 66ms);
  EXPECT_EQ(mapper.update_offset(make_frame(33ms, 33ms), 900ms, 100ms), 66ms);
  EXPECT_EQ(mapper.update_offset(make_frame(200ms, 133ms, MessageType::keyframe), 1s, 100ms),
            867ms);
}

TEST(TimestampMapperTest, RequestsKeyframeOnlyWhileAllReorderedFramesAreLate) {
  TimestampMapper mapper;
  Duration time{};
  const auto count_requests = [&](int frame_count, Duration delay, MessageType type) {
    int request_count = 0;
    for (; frame_count > 0; --frame_count, time += 33ms) {
      (void)mapper.update_offset(make_frame(time + 66ms, time, type), time + delay, 50ms);
      request_count += mapper.poll_keyframe_request(time + delay) ? 1 : 0;
    }
    return request_count;
  };
  EXPECT_EQ(count_requests(1, 0ms, MessageType::keyframe), 0);
  EXPECT_EQ(count_requests(3, 80ms, MessageType::delta_frame), 0);
  EXPECT_EQ(count_requests(30, 40ms, MessageType::delta_frame), 0);
  EXPECT_EQ(count_requests(30, 80ms, MessageType::delta_frame), 1);
  EXPECT_EQ(count_requests(60, 80ms, MessageType::delta_frame), 1);
  EXPECT_EQ(count_requests(1, 80ms, MessageType::keyframe), 0);
  EXPECT_EQ(count_requests(90, 80ms, MessageType::delta_frame), 0);

  // A camera whose timestamps run slow is late again soon after each keyframe.
  EXPECT_EQ(count_requests(15, 160ms, MessageType::delta_frame), 1);
  EXPECT_EQ(count_requests(1, 160ms, MessageType::keyframe), 0);
  EXPECT_EQ(count_requests(30, 240ms, MessageType::delta_frame), 0);
}

TEST(TimestampMapperTest, TimestampsIncreaseAcrossRestartOfTheSender) {
  TimestampMapper mapper;
  EXPECT_EQ(mapper.update_offset(make_frame(50ms, 50ms, MessageType::keyframe), 5s, 100ms), 4950ms);
  EXPECT_EQ(mapper.update_offset(make_frame(0ms, 0ms, MessageType::keyframe), 5010ms, 100ms),
            5010ms);
}

}  // namespace
}  // namespace mpdgram::gstreamer
