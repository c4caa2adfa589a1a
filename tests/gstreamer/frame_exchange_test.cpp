// A FrameSender and a FrameReceiver, with a scripted transport between them.

#include <gmock/gmock.h>

#include "bindings/gstreamer/frame_receiver.h"
#include "bindings/gstreamer/frame_sender.h"
#include "gstreamer/gstreamer_test.h"
#include "gstreamer/scripted_client.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class FrameExchangeTest : public GstreamerTest {
 protected:
  FrameExchangeTest() {
    robot_.peer = &viewer_;
    viewer_.peer = &robot_;
    sender_.start_rate_control({100'000, 1'000'000, false});
    send_frame({.type = MessageType::keyframe});
  }

  /// Runs both ends until the next frame is due.
  void send_frame(FrameMessage message = {.type = MessageType::delta_frame}) {
    sender_.send_frame(message, 0s);
    is_keyframe_due_ = false;
    for (int step = 0; step < 3; ++step) {
      now_ += 11ms;
      is_keyframe_due_ |= sender_.process_feedback().is_keyframe_due;
      while (const auto frame = receiver_.receive_frame()) {
        received_numbers_.push_back(frame->message.frame_number);
      }
    }
  }

  /// Sends for `duration` as an encoder that answers each request, and returns the keyframe count.
  int run_encoder(Duration duration) {
    int keyframe_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      keyframe_count += is_keyframe_due_ ? 1 : 0;
      send_frame({.type = is_keyframe_due_ ? MessageType::keyframe : MessageType::delta_frame});
    }
    return keyframe_count;
  }

  TimePoint now_{1h};
  ScriptedClient robot_{now_};
  ScriptedClient viewer_{now_};
  FrameSender sender_{robot_, {{}, Priority::low, 150ms, 100ms}, 1};
  FrameReceiver receiver_{viewer_, {}};
  std::vector<std::uint64_t> received_numbers_;
  bool is_keyframe_due_ = false;
};

TEST_F(FrameExchangeTest, LostNonReferenceFrameCostsOnlyItself) {
  robot_.is_lossy = true;
  robot_.event = Event{.detail = LossHint{.first_send_id = 1, .count = 1}};
  send_frame({.type = MessageType::delta_frame, .is_reference = false});
  robot_.is_lossy = false;

  EXPECT_EQ(run_encoder(60ms), 0);
  EXPECT_THAT(received_numbers_, ElementsAre(1, 3, 4));
}

TEST_F(FrameExchangeTest, LostReferenceFrameFreezesUntilRequestedKeyframe) {
  robot_.is_lossy = true;
  send_frame();
  robot_.is_lossy = false;

  EXPECT_EQ(run_encoder(90ms), 1);
  EXPECT_THAT(received_numbers_, ElementsAre(1, 4, 5));
}

TEST_F(FrameExchangeTest, LeadingFramesOfAnOpenGopAreDroppedOnlyAfterALoss) {
  for (const bool is_lossy : {false, true}) {
    robot_.is_lossy = is_lossy;
    send_frame();
    robot_.is_lossy = false;
    send_frame({.type = MessageType::keyframe, .presentation_time = 2s});
    send_frame({.type = MessageType::delta_frame, .presentation_time = 1s});
    send_frame({.type = MessageType::delta_frame, .presentation_time = 3s});
  }
  EXPECT_THAT(received_numbers_, ElementsAre(1, 2, 3, 4, 5, 7, 9));
}

TEST_F(FrameExchangeTest, LargestKeyframeArrivesWithItsCaps) {
  const std::vector<std::byte> bytes(std::size_t{256} * 1024);
  sender_.send_frame({.caps = "video/x-raw,format=GRAY8,width=512,height=512", .frame = bytes}, 0s);
  const ReceivedFrame frame = receiver_.receive_frame().value_or(ReceivedFrame{});
  EXPECT_EQ(frame.message.frame.size(), bytes.size());
  EXPECT_NE(frame.new_caps, nullptr);
}

TEST_F(FrameExchangeTest, KeyframeRequestHasTheLifetimeOfTheFrames) {
  viewer_.received_lifetime = 600ms;
  robot_.is_lossy = true;
  send_frame();
  robot_.is_lossy = false;
  send_frame();
  EXPECT_EQ(viewer_.lifetime, 600ms);
}

TEST_F(FrameExchangeTest, ReadersOfAPreviousConnectionSuspendNothing) {
  FrameSender sender{robot_, {{}, Priority::low, 150ms, 100ms, true}, 100};
  for (const Event& event :
       {Event{{}, 0, ReadChannels{}}, Event{{}, 1, Connected{}}, Event{{}, 0, ReadChannels{}}}) {
    robot_.event = event;
    sender.send_frame({}, 0s);
  }
  send_frame({.type = MessageType::keyframe});
  EXPECT_THAT(received_numbers_, ElementsAre(1, 101, 102, 2));
}

TEST_F(FrameExchangeTest, OnlyNewReaderOfOwnChannelCausesKeyframe) {
  EXPECT_EQ(run_encoder(200ms), 0);
  robot_.event = Event{{}, 0, ReadChannels{{0, 1}, {1}}};
  EXPECT_EQ(run_encoder(200ms), 0);
  robot_.event = Event{{}, 0, ReadChannels{{0, 1}, {0}}};
  EXPECT_EQ(run_encoder(200ms), 1);
}

TEST_F(FrameExchangeTest, BrieflyBlockedFrameIsSentLaterAndInputIsSkipped) {
  robot_.refusal_reason = RefusalReason::would_block;
  send_frame();
  EXPECT_GT(sender_.get_skip_duration(), 0s);
  robot_.refusal_reason.reset();

  EXPECT_EQ(run_encoder(30ms), 0);
  EXPECT_THAT(received_numbers_, ElementsAre(1, 2, 3));
  EXPECT_LE(sender_.get_skip_duration(), 0s);
}

TEST_F(FrameExchangeTest, SkipsInputOnlyWhileOutputExceedsALimitedShare) {
  const std::vector<std::byte> frame(10'000);
  send_frame({.type = MessageType::delta_frame, .frame = frame});
  EXPECT_LE(sender_.get_skip_duration(), 0s);

  robot_.rate = 500'000;
  send_frame({.type = MessageType::delta_frame, .frame = frame});
  EXPECT_LE(sender_.get_skip_duration(), 0s);  // The bit rate follows first.
  run_encoder(2s);
  send_frame({.type = MessageType::delta_frame, .frame = frame});
  EXPECT_GT(sender_.get_skip_duration(), 33ms);
}

TEST_F(FrameExchangeTest, OutageCausesFewKeyframesAndIsNamed) {
  robot_.refusal_reason = RefusalReason::no_usable_path;
  EXPECT_LE(run_encoder(5s), 14);
  EXPECT_EQ(sender_.get_stall_cause(), StallCause::no_usable_path);

  robot_.refusal_reason.reset();
  EXPECT_EQ(run_encoder(2s), 1);
  EXPECT_EQ(sender_.get_stall_cause(), std::nullopt);
}

TEST_F(FrameExchangeTest, KeyframesThatVanishWithoutAHintAreNamedAtBothEnds) {
  for (int index = 0; index < 100; ++index) {
    robot_.is_lossy = index % 30 == 0;
    send_frame({.type = robot_.is_lossy ? MessageType::keyframe : MessageType::delta_frame});
  }
  EXPECT_EQ(sender_.get_stall_cause(), StallCause::keyframes_lost);
  EXPECT_EQ(receiver_.find_stall_cause(), StallCause::keyframes_lost);
}

}  // namespace
}  // namespace mpdgram::gstreamer
