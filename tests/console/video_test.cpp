#include "console/session_fixture.h"

namespace mpdgram::console {
namespace {

using video::MessageType;

class VideoTest : public SessionTest {
 protected:
  static constexpr ChannelId kCamera = 10;

  void open_camera(const char* mode) {
    subscribe("sf-1", kCamera, mode);
    request_access("acquire", "sf-1");
    advance_time(1s);
  }

  void deliver_message(const video::FrameMessage& message) {
    deliver_datagram("sf-1", kCamera, encode_frame_message(message));
  }

  /// Delivers the next frame as those of its parts "a" to "d" that are in `parts`.
  void deliver_frame(MessageType type, std::string_view parts = "abcd") {
    for (const char& part : parts) {
      deliver_message({.type = type,
                       .frame_number = frame_number,
                       .caps = type == MessageType::keyframe && part == 'a' ? "video/x-h264" : "",
                       .frame = to_payload({&part, 1}),
                       .part = video::PartPosition{static_cast<std::uint16_t>(part - 'a'), 4}});
    }
    ++frame_number;
    advance_time(30ms);
  }

  /// Returns each frame as its number, its payload, and "!" if it is concealed.
  std::vector<std::string> take_frames() {
    std::vector<std::string> frames;
    for (const Json& record : take_records("frame")) {
      frames.push_back(record["frameNumber"].dump() + record["payload"].get<std::string>() +
                       (record["isConcealed"] ? "!" : ""));
    }
    return frames;
  }

  std::uint64_t frame_number = 0;
};

TEST_F(VideoTest, OneReceiptSettlesAllPartsOfAFrame) {
  open_camera("video");
  deliver_frame(MessageType::keyframe);
  const Json frame = take_records("frame").at(0);
  EXPECT_EQ(frame["payload"], "abcd");
  EXPECT_EQ(frame["caps"], "video/x-h264");
  EXPECT_EQ(frame["deadline"].get<double>() - frame["captureTime"].get<double>(), 150);
  EXPECT_THAT(dispositions, IsEmpty());
  send_receipts(Json::array({frame["id"]}));
  EXPECT_THAT(dispositions,
              testing::AllOf(SizeIs(4), testing::Each(Pair(testing::_, Disposition::delivered))));
}

TEST_F(VideoTest, LostPartFreezesThePictureAndRequestsAKeyframe) {
  open_camera("video");
  deliver_frame(MessageType::keyframe);
  deliver_frame(MessageType::delta_frame, "abd");
  deliver_frame(MessageType::delta_frame);
  deliver_frame(MessageType::keyframe);
  EXPECT_THAT(take_frames(), ElementsAre("0abcd", "3abcd"));
  EXPECT_EQ(video::decode_frame_message(sent.at(0).payload)->type, MessageType::keyframe_request);
  EXPECT_THAT(dispositions,
              testing::AllOf(SizeIs(7), testing::Each(Pair(testing::_, Disposition::dropped))));
  pass_event("sf-1", OutcomeReport{.count = 1, .first_token = sent[0].options.token});
  EXPECT_THAT(take_records("outcome"), IsEmpty());
}

TEST_F(VideoTest, FlagsAConcealedFrameAndItsDependents) {
  open_camera("concealedVideo");
  deliver_frame(MessageType::keyframe);
  deliver_frame(MessageType::delta_frame, "abc");
  deliver_frame(MessageType::delta_frame);
  deliver_frame(MessageType::keyframe);
  deliver_frame(MessageType::delta_frame, "abc");
  advance_time(60ms);
  EXPECT_THAT(take_frames(), ElementsAre("0abcd", "1abc!", "2abcd!", "3abcd", "4abc!"));
}

TEST_F(VideoTest, ConcealsNoFrameThatLacksMostOfItsParts) {
  open_camera("concealedVideo");
  deliver_frame(MessageType::keyframe);
  deliver_frame(MessageType::delta_frame, "d");
  deliver_frame(MessageType::delta_frame);
  EXPECT_THAT(take_frames(), ElementsAre("0abcd"));
}

TEST_F(VideoTest, FrameThatExpiresBeforeTheSocketTakesItsDependentsAlong) {
  open_camera("video");
  deliver_frame(MessageType::keyframe);
  is_writable = false;
  for (int count = 0; count < 4; ++count) {
    deliver_frame(MessageType::delta_frame);
  }
  is_writable = true;
  advance_time(1ms);
  deliver_frame(MessageType::delta_frame);
  EXPECT_THAT(sent, SizeIs(1));
  deliver_frame(MessageType::keyframe);
  EXPECT_THAT(take_frames(), ElementsAre("0abcd", "6abcd"));
}

TEST_F(VideoTest, StalledPageRequestsNoKeyframeUntilItReturns) {
  open_camera("video");
  deliver_frame(MessageType::keyframe);
  is_page_running = false;
  for (int count = 0; count < 30; ++count) {
    deliver_frame(MessageType::delta_frame);
  }
  EXPECT_THAT(take_frames(), SizeIs(testing::Le(11)));
  EXPECT_THAT(sent, IsEmpty());
  is_page_running = true;
  advance_time(1ms);
  deliver_frame(MessageType::delta_frame);
  EXPECT_THAT(sent, SizeIs(1));
}

TEST_F(VideoTest, PagesDecoderCanRequestAKeyframe) {
  open_camera("video");
  deliver_frame(MessageType::keyframe);
  send_record({{"type", "keyframeRequest"}, {"robot", "sf-1"}, {"channel", kCamera}});
  deliver_frame(MessageType::delta_frame);
  EXPECT_THAT(take_frames(), ElementsAre("0abcd"));
  EXPECT_THAT(sent, SizeIs(1));
}

TEST_F(VideoTest, HoldsNoReceiptOfAHeaderWhoseKeyframeIsLost) {
  open_camera("video");
  deliver_message({.type = MessageType::keyframe_header, .caps = "video/x-h264"});
  advance_time(300ms);
  EXPECT_THAT(dispositions, ElementsAre(Pair(0, Disposition::dropped)));
}

TEST_F(VideoTest, TellsThePageWhyItHasNoPicture) {
  open_camera("video");
  advance_time(1500ms);
  EXPECT_THAT(take_records("stall").at(0)["cause"].get<std::string>(),
              HasSubstr("Nothing arrives"));
  deliver_message({MessageType::stall_report, static_cast<int>(video::StallCause::no_input)});
  EXPECT_THAT(take_records("stall").at(0)["cause"].get<std::string>(), HasSubstr("camera"));
}

}  // namespace
}  // namespace mpdgram::console
