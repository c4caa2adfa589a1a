#include <gmock/gmock.h>

#include "bindings/gstreamer/bitrate_controller.h"
#include "bindings/gstreamer/keyframe_scheduler.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Gt;
using testing::Lt;
using testing::Optional;

SendRate make_full_share(std::uint64_t rate) { return {rate, false}; }
SendRate make_unfilled_share(std::uint64_t rate) { return {rate, true}; }

TEST(BitrateControllerTest, FallsAtOnceAndRisesSmoothly) {
  BitrateController controller{100, 900, false};
  EXPECT_EQ(controller.handle_share({}, make_full_share(controller.get_demand()), false), 900);
  EXPECT_EQ(controller.handle_share(TimePoint{10ms}, make_full_share(600), false), 450);
  EXPECT_EQ(controller.handle_share(TimePoint{20ms}, make_full_share(590), false), std::nullopt);
  EXPECT_EQ(controller.handle_share(TimePoint{30ms}, make_full_share(0), false), 100);
  EXPECT_THAT(controller.handle_share(TimePoint{100ms}, make_unfilled_share(800), false),
              Optional(AllOf(Gt(100), Lt(600))));
  EXPECT_EQ(controller.handle_share(TimePoint{3s}, make_unfilled_share(800), false), 800);
}

TEST(BitrateControllerTest, ShrinksKeyframesUntilOneArrivesAndThenRecovers) {
  BitrateController controller{100, 900, false};
  const SendRate share = make_unfilled_share(1000);
  std::uint64_t bitrate = controller.handle_share({}, share, false).value();
  for (const Duration time : {100ms, 200ms}) {
    controller.handle_failed_keyframe();
    const std::uint64_t previous_bitrate =
        std::exchange(bitrate, controller.handle_share(TimePoint{time}, share, true).value());
    EXPECT_LT(bitrate, previous_bitrate * 3 / 4);
  }
  EXPECT_EQ(controller.handle_share(TimePoint{10s}, share, false), 900);
}

TEST(BitrateControllerTest, RestartsAnEncoderRarelyUnlessAKeyframeIsDue) {
  BitrateController controller{100, 900, true};
  int change_count = 0;
  for (int step = 0; step < 1000; ++step) {
    const SendRate share = make_unfilled_share(step / 20 % 2 == 0 ? 900 : 500);
    change_count += controller.handle_share(TimePoint{step * 10ms}, share, false) ? 1 : 0;
  }
  EXPECT_THAT(change_count, AllOf(Gt(1), Lt(10)));
  EXPECT_EQ(controller.handle_share(TimePoint{10s}, make_unfilled_share(300), true), 300);
  EXPECT_EQ(controller.handle_share(TimePoint{10s}, make_unfilled_share(200), true), 200);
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
