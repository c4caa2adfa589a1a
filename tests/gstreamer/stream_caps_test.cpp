#include "bindings/gstreamer/stream_caps.h"

#include "gstreamer/gstreamer_test.h"

namespace mpdgram::gstreamer {
namespace {

using StreamCapsTest = GstreamerTest;

std::string repeat_text(std::string_view text, int count) {
  std::string result;
  while (count-- > 0) {
    result += text;
  }
  return result;
}

TEST_F(StreamCapsTest, AcceptsCapsOfEncoders) {
  for (const char* text :
       {"video/x-h264,stream-format=byte-stream",
        "video/x-h264, codec_data=(buffer)0164001e, framerate=(fraction)30/1, width=(int)640, "
        "multiview-flags=(GstVideoMultiviewFlagsSet)0:ffffffff:/right-view-first",
        "video/x-theora, streamheader=(buffer)< 8074, 8174 >",
        "audio/x-opus, channel-mapping=(int)< 0, 1 >, title=(string)\"a\\ \\(b\\)\""}) {
    EXPECT_NE(parse_untrusted_caps(text), nullptr) << text;
  }
}

TEST_F(StreamCapsTest, KeepsTheFieldsThatAudioDecodersRequire) {
  for (const char* text : {"audio/x-sbc,rate=44100,channels=1,channel-mode=mono,blocks=16,"
                           "subbands=8,allocation-method=loudness,bitpool=64,parsed=true",
                           "audio/x-siren,dct-length=320"}) {
    const Owned<GstCaps> expected_caps{gst_caps_from_string(text)};
    const Owned<GstCaps> caps = parse_untrusted_caps(text);
    EXPECT_TRUE(caps && gst_caps_is_strictly_equal(caps.get(), expected_caps.get())) << text;
  }
}

TEST_F(StreamCapsTest, KeepsTheNumbersThatRtpCapsHaveAsStrings) {
  const std::string text =
      "application/"
      "x-rtp,encoding-name=RAW,sampling=YCbCr-4:2:0,depth=(string)8,width=(string)80,layer=(string)"
      "3";
  const Owned<GstCaps> expected_caps{gst_caps_from_string(text.c_str())};
  for (const char* invalid_field :
       {"", ",height=(string)0", ",height=(string)2000000000", ",height=(string)60x"}) {
    const Owned<GstCaps> caps = parse_untrusted_caps(text + invalid_field);
    EXPECT_TRUE(caps && gst_caps_is_strictly_equal(caps.get(), expected_caps.get()))
        << invalid_field;
  }
}

TEST_F(StreamCapsTest, RejectsNestedOversizedAndUnfixedCaps) {
  const std::string start = "video/x-h264,field=";
  for (const std::string& text :
       {start + repeat_text("{", 16'000), start + repeat_text("<", 16'000),
        start + repeat_text("[a,b=", 3000), start + repeat_text("a", 17'000),
        start + "(structure)\"a,b=" + repeat_text("\\173", 4000) + "\"", start + "(GstSample)a",
        start + "(buffer)< 80, 8", start + "\xff", std::string{"ANY"}, std::string{"EMPTY"},
        std::string{"a/b;c/d"}}) {
    EXPECT_EQ(parse_untrusted_caps(text), nullptr) << text.substr(0, 40);
  }
}

TEST_F(StreamCapsTest, RemovesFieldsThatADecoderOrMuxerCannotTrust) {
  const std::string safe_text = "video/x-h264,width=640,framerate=30/1,codec_data=(buffer)0164";
  const Owned<GstCaps> expected_caps{gst_caps_from_string(safe_text.c_str())};
  for (const char* field :
       {"interlace-mode=alternate", "interlace-mode=fields", "pixel-aspect-ratio=0/1",
        "pixel-aspect-ratio=-1/1", "height=0", "height=2000000000", "height=tall", "views=2",
        "multiview-mode=separated", "streamheader=1", "colorimetry=(string)NULL"}) {
    const Owned<GstCaps> caps = parse_untrusted_caps(safe_text + "," + field);
    EXPECT_TRUE(caps && gst_caps_is_strictly_equal(caps.get(), expected_caps.get())) << field;
  }
}

// In a child process, because the limit is that of the process.
TEST_F(StreamCapsTest, LimitsTheNamesThatGlibKeepsForEver) {
  const auto count_accepted_names = [] {
    int count = 0;
    while (count < 1000 && parse_untrusted_caps("a/b,field" + std::to_string(count) + "=1")) {
      ++count;
    }
    _exit(count > 200 && count <= 256 && parse_untrusted_caps("a/b,field0=2") ? 0 : 1);
  };
  EXPECT_EXIT(count_accepted_names(), testing::ExitedWithCode(0), "");
}

TEST_F(StreamCapsTest, NegotiatesWholeFrames) {
  const Owned<GstCaps> offered_caps{gst_caps_from_string(
      "video/x-h264,alignment={nal,au}; video/x-h265,alignment=nal; video/x-h265; image/jpeg")};
  const Owned<GstCaps> expected_caps{
      gst_caps_from_string("video/x-h264,alignment=au; video/x-h265; image/jpeg")};
  EXPECT_TRUE(gst_caps_is_strictly_equal(restrict_to_whole_frames(offered_caps.get()).get(),
                                         expected_caps.get()));
}

}  // namespace
}  // namespace mpdgram::gstreamer
