#include <gtest/gtest.h>

#include "bindings/gstreamer/bitrate_controller.h"
#include "bindings/gstreamer/keyframe_scheduler.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;

SendRate make_full_share(std::uint64_t rate) { return {rate, false}; }
SendRate make_unfilled_share(std::uint64_t rate) { return {rate, true}; }

TEST(BitrateControllerTest, FallsAtOnceOnFullPathsAndRisesInSteps) {
  BitrateController controller{100, 900, false};
  EXPECT_EQ(controller.handle_share({}, make_full_share(controller.get_demand()), false), 900);
  EXPECT_EQ(controller.handle_share(TimePoint{10ms}, make_full_share(500), false), 450);
  EXPECT_EQ(controller.handle_share(TimePoint{20ms}, make_full_share(490), false), std::nullopt);
  EXPECT_EQ(controller.handle_share(TimePoint{30ms}, make_full_share(0), false), 100);
  EXPECT_EQ(controller.handle_share(TimePoint{40ms}, make_full_share(1000), false), std::nullopt);
  EXPECT_EQ(controller.handle_share(TimePoint{280ms}, make_full_share(1000), false), 200);
}

TEST(BitrateControllerTest, IgnoresOnlyShortDipsWhilePathsAreNotFull) {
  BitrateController controller{100, 900, false};
  EXPECT_EQ(controller.handle_share({}, make_unfilled_share(800), false), 800);
  EXPECT_EQ(controller.handle_share(TimePoint{50ms}, make_unfilled_share(400), false),
            std::nullopt);
  EXPECT_EQ(controller.handle_share(TimePoint{90ms}, make_unfilled_share(800), false),
            std::nullopt);
  EXPECT_EQ(controller.handle_share(TimePoint{150ms}, make_unfilled_share(400), false),
            std::nullopt);
  EXPECT_EQ(controller.handle_share(TimePoint{190ms}, make_unfilled_share(400), false), 400);
}

TEST(KeyframeSchedulerTest, IgnoresLossThatALaterKeyframeRepairs) {
  KeyframeScheduler scheduler{100ms};
  scheduler.handle_keyframe(10);
  scheduler.handle_lost_frame(9);
  EXPECT_FALSE(scheduler.poll_request({}));
  scheduler.handle_lost_frame(10);
  EXPECT_TRUE(scheduler.poll_request({}));
}

TEST(KeyframeSchedulerTest, DefersRequestWithinTheMinimumInterval) {
  KeyframeScheduler scheduler{100ms};
  scheduler.require_keyframe();
  EXPECT_TRUE(scheduler.poll_request({}));
  scheduler.handle_keyframe(1);
  scheduler.handle_lost_frame(2);
  EXPECT_FALSE(scheduler.poll_request(TimePoint{99ms}));
  EXPECT_TRUE(scheduler.poll_request(TimePoint{100ms}));
  scheduler.handle_keyframe(5);
  EXPECT_FALSE(scheduler.poll_request(TimePoint{1s}));
}

}  // namespace
}  // namespace mpdgram::gstreamer
