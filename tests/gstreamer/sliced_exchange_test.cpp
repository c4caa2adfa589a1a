// A FrameSender with `sends_slices` and a FrameReceiver, in virtual time.

#include <gmock/gmock.h>

#include "bindings/gstreamer/frame_receiver.h"
#include "bindings/gstreamer/frame_sender.h"
#include "gstreamer/gstreamer_test.h"
#include "gstreamer/h264_clip.h"
#include "gstreamer/scripted_client.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLastPartIndex = 8;

class SlicedExchangeTest : public GstreamerTest {
 protected:
  SlicedExchangeTest() {
    robot_.peer = &viewer_;
    viewer_.peer = &robot_;
    viewer_.received_lifetime = 100ms;
    sender_.start_rate_control({100'000, 1'000'000, false});
    start_receiver(true);
  }

  void start_receiver(bool conceals) {
    receiver_.emplace(viewer_, ReceiverSettings{{}, conceals});
    shown_.clear();
    send_frame(0);
  }

  /// Sends the frame `index` of the clip, and runs both ends for `duration`.
  void send_frame(std::size_t index, std::set<std::size_t> lost_indices = {},
                  Duration duration = 33ms) {
    robot_.lost_indices = std::move(lost_indices);
    sender_.send_frame({.type = index == 0 ? MessageType::keyframe : MessageType::delta_frame,
                        .caps = index == 0 ? kClipCaps : "",
                        .frame = clip_.at(index)},
                       0s, parser_->parse_frame(clip_.at(index)).layout);
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      while (const auto frame = receiver_->receive_frame()) {
        shown_ += frame->is_concealed ? 'c' : 'e';
        EXPECT_TRUE(frame->is_concealed ||
                    std::ranges::count(clip_, Bytes{frame->message.frame.begin(),
                                                    frame->message.frame.end()}) == 1);
      }
      const EncoderRequests requests = sender_.process_feedback();
      request_count_ += requests.is_keyframe_due ? 1 : 0;
      bitrate_ = requests.bitrate.value_or(bitrate_);
    }
  }

  std::vector<Bytes> clip_ = encode_clip(14);
  std::unique_ptr<FrameParser> parser_ =
      make_frame_parser(Owned<GstCaps>{gst_caps_from_string(kClipCaps)}.get());
  TimePoint now_{1h};
  ScriptedClient robot_{now_};
  ScriptedClient viewer_{now_};
  FrameSender sender_{robot_, {{}, Priority::low, 150ms, 100ms, false, true}, 1};
  std::optional<FrameReceiver> receiver_;
  std::string shown_;  ///< 'e' for each exact frame, and 'c' for each concealed one.
  int request_count_ = 0;
  std::uint64_t bitrate_ = 0;
};

TEST_F(SlicedExchangeTest, FramesAreFlaggedFromLossToKeyframe) {
  send_frame(1);
  ASSERT_EQ(robot_.batch_size, kLastPartIndex + 1);
  EXPECT_EQ(request_count_, 0);
  send_frame(2, {4});
  EXPECT_EQ(request_count_, 1);
  send_frame(3);
  send_frame(0, {2});
  send_frame(1);
  send_frame(0);
  send_frame(1);
  EXPECT_EQ(shown_, "eeccccee");
}

TEST_F(SlicedExchangeTest, PictureFreezesAfter300MsWithoutKeyframe) {
  send_frame(1, {4});
  for (std::size_t index = 2; index < clip_.size(); ++index) {
    send_frame(index);
  }
  send_frame(0);
  EXPECT_EQ(shown_, "ecccccccccce");
}

TEST_F(SlicedExchangeTest, ViewerWithoutConcealmentGetsOnlyExactFrames) {
  start_receiver(false);
  send_frame(1);
  send_frame(2, {4});
  send_frame(3);
  EXPECT_EQ(request_count_, 1);
  send_frame(0, {2});
  send_frame(1);
  send_frame(0);
  EXPECT_EQ(shown_, "eee");
}

TEST_F(SlicedExchangeTest, LostLastPartIsConcealedAtNextFrameOrBeforeDeadline) {
  send_frame(1, {kLastPartIndex});
  EXPECT_EQ(shown_, "e");
  send_frame(2, {kLastPartIndex}, 75ms);
  EXPECT_EQ(shown_, "ec");
  EXPECT_EQ(receiver_->get_next_timeout(), now_ + 5ms);
  now_ += 5ms;
  EXPECT_TRUE(receiver_->receive_frame().value().is_concealed);
}

TEST_F(SlicedExchangeTest, PausedViewerShowsNoExpiredFrame) {
  send_frame(1, {kLastPartIndex}, 1ms);
  now_ += 100ms;
  send_frame(2);
  EXPECT_EQ(shown_, "e");
}

TEST_F(SlicedExchangeTest, OnlyKeyframeThatLosesOverAQuarterLowersTheRate) {
  const auto send_lossy_keyframes = [&](std::uint64_t lost_count) {
    for (int count = 0; count < 4; ++count) {
      const SendId first_send_id = robot_.next_send_id;
      send_frame(0);
      robot_.event =
          Event{.detail = LossHint{.first_send_id = first_send_id + 3, .count = lost_count}};
      send_frame(1);
    }
  };
  send_lossy_keyframes(2);
  EXPECT_GT(request_count_, 0);
  EXPECT_EQ(bitrate_, 1'000'000U);
  send_lossy_keyframes(3);
  EXPECT_LT(bitrate_, 1'000'000U);
}

}  // namespace
}  // namespace mpdgram::gstreamer
