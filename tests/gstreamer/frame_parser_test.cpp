#include "bindings/gstreamer/frame_parser.h"

#include "bindings/gstreamer/owned_pointer.h"
#include "gstreamer/gstreamer_test.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::string_literals;

class FrameParserTest : public GstreamerTest {
 protected:
  void set_caps(const char* text) {
    parser_ = make_frame_parser(Owned<GstCaps>{gst_caps_from_string(text)}.get());
  }
  FrameDependencies parse_frame(const std::string& frame) {
    return parser_->parse_frame(std::as_bytes(std::span{frame}));
  }
  std::string get_preamble(const std::string& frame) {
    const FrameDependencies dependencies = parse_frame(frame);
    EXPECT_TRUE(dependencies.is_keyframe);
    return {reinterpret_cast<const char*>(dependencies.preamble.data()),
            dependencies.preamble.size()};
  }

  std::unique_ptr<FrameParser> parser_;
};

TEST_F(FrameParserTest, H264KeyframeIsAnIdrPictureWithTheLatestParameterSets) {
  set_caps("video/x-h264,stream-format=byte-stream");
  const std::string parameter_sets = "\0\0\1\x67sps\0\0\1\x68pps"s;
  const std::string idr_slice = "\0\0\1\x65slice"s;
  const std::string recovery_point = "\0\0\1\x06\x06\x01\xc4\x80"s;

  EXPECT_EQ(get_preamble(parameter_sets + idr_slice), "");
  EXPECT_FALSE(parse_frame(parameter_sets + recovery_point + "\0\0\1\x41slice"s).is_keyframe);
  EXPECT_TRUE(parse_frame("\0\0\1\x41slice"s).is_reference);
  EXPECT_FALSE(parse_frame("\0\0\1\x01slice"s).is_reference);
  EXPECT_EQ(get_preamble(idr_slice), parameter_sets);
}

TEST_F(FrameParserTest, MpegKeyframeStartsAGopAndNeedsTheSequenceHeader) {
  set_caps("video/mpeg,mpegversion=2");
  const std::string sequence_header = "\0\0\1\xb3size\0\0\1\xb5profile"s;
  const std::string gop = "\0\0\1\xb8time\0\0\1\0\1\x08slice"s;

  EXPECT_EQ(get_preamble(sequence_header + gop), "");
  EXPECT_FALSE(parse_frame("\0\0\1\0\1\x10slice"s).is_keyframe);
  EXPECT_EQ(get_preamble(gop), sequence_header);
}

TEST_F(FrameParserTest, FrameWithAParameterSetIsAReference) {
  set_caps("video/x-h264,stream-format=byte-stream");

  EXPECT_TRUE(parse_frame("\0\0\1\x68pps\0\0\1\x01slice"s).is_reference);
}

TEST_F(FrameParserTest, H265CraPictureNeedsAnEndOfSequenceInTheStreamsFormat) {
  set_caps("video/x-h265,stream-format=byte-stream");
  EXPECT_EQ(get_preamble("\0\0\1\x26\1slice"s), "");
  EXPECT_EQ(get_preamble("\0\0\1\x2a\1slice"s), "\0\0\0\1\x48\1"s);

  set_caps(("video/x-h265,stream-format=hvc1,codec_data=(buffer)" + std::string(42, '0') + "0300")
               .c_str());
  EXPECT_EQ(get_preamble("\0\0\0\7\x2a\1slice"s), "\0\0\0\2\x48\1"s);
}

}  // namespace
}  // namespace mpdgram::gstreamer
