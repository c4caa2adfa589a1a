#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "bindings/gstreamer/frame_parser.h"
#include "bindings/gstreamer/h264_stream.h"
#include "bindings/gstreamer/owned_pointer.h"
#include "bindings/gstreamer/slice_concealment.h"
#include "gstreamer/gstreamer_test.h"
#include "gstreamer/h264_clip.h"

namespace mpdgram::gstreamer {
namespace {

/// The parameter has options of x264.
class SliceConcealmentTest : public GstreamerTest, public testing::WithParamInterface<const char*> {
 protected:
  /// Passes `frames` through an assembler. The last one lacks the parts `lost_indices`.
  std::vector<Bytes> transfer_frames(std::span<const Bytes> frames,
                                     const std::set<int>& lost_indices) {
    const auto parser = make_frame_parser(caps_.get());
    video::FrameAssembler assembler;
    std::vector<Bytes> results;
    for (const Bytes& frame : frames) {
      const FrameDependencies dependencies = parser->parse_frame(frame);
      const FrameMessage message{
          .type = dependencies.is_keyframe ? MessageType::keyframe : MessageType::delta_frame,
          .frame_number = results.size(),
          .caps = dependencies.is_keyframe ? kClipCaps : "",
          .frame = frame};
      const std::vector<FrameMessage> parts = split_frame(message, dependencies.layout);
      EXPECT_GE(parts.size(), 8U);
      for (const FrameMessage& part : parts) {
        const int index = part.part->index;
        if (&frame != &frames.back() ||
            !(lost_indices.contains(index) || lost_indices.contains(index - part.part->count))) {
          assembler.add_part({}, part, {});
        }
      }
      if (const auto result = assembler.finish_frame(conceal_frame)) {
        results.emplace_back(result->message.frame.begin(), result->message.frame.end());
      }
    }
    return results;
  }

  /// Returns the ratio of the last picture's pixels that the loss changes by over `tolerance`.
  double measure_damage(std::span<const Bytes> frames, const std::set<int>& lost_indices,
                        int tolerance) {
    const std::vector<Bytes> received = transfer_frames(frames, lost_indices);
    EXPECT_EQ(received.size(), frames.size());
    const std::vector<int> expected = decode_last_picture(frames);
    const std::vector<int> actual = decode_last_picture(received);
    EXPECT_EQ(actual.size(), expected.size());
    return std::transform_reduce(
               actual.begin(), actual.end(), expected.begin(), 0.0, std::plus{},
               [&](int left, int right) { return std::abs(left - right) > tolerance ? 1 : 0; }) /
           static_cast<double>(expected.size());
  }

  Owned<GstCaps> caps_{gst_caps_from_string(kClipCaps)};
  std::vector<Bytes> clip_ = encode_clip(18, GetParam());
};

INSTANTIATE_TEST_SUITE_P(Codings, SliceConcealmentTest,
                         testing::Values("cabac=1", "cabac=0", "cabac-idc=2:deblock=1,-2",
                                         "cabac=0:no-deblock=1"));

TEST_P(SliceConcealmentTest, WholeFramesAreUnchanged) {
  EXPECT_EQ(transfer_frames(clip_, {}), clip_);
}

// A copy without motion would change 8% of the pixels for each slice. frame_num wraps at frame 16.
TEST_P(SliceConcealmentTest, LostSlicesFollowTheMotionOfTheirNeighbours) {
  for (const std::set<int>& lost_indices :
       std::vector<std::set<int>>{{0}, {3}, {-1}, {2, 3}, {1, 5}}) {
    for (const std::size_t frame_count : {2, 17, 18}) {
      EXPECT_LT(measure_damage(std::span{clip_}.first(frame_count), lost_indices, 12), 0.02)
          << frame_count << " frames, lost part " << *lost_indices.begin();
    }
  }
}

TEST_P(SliceConcealmentTest, LostSliceOfKeyframeChangesNoOtherSlice) {
  for (const int lost_index : {1, 4, -1}) {
    // A slice is 11.3% of the picture, and the loop filter changes its surroundings.
    EXPECT_THAT(measure_damage(std::span{clip_}.first(1), {lost_index}, 12),
                testing::AllOf(testing::Gt(0.01), testing::Lt(0.115)));
  }
}

TEST_P(SliceConcealmentTest, DecoderReadsTheWrittenVectorsAndSamples) {
  clip_ = encode_clip(5, std::string{GetParam()}.append(":ref=3"));
  H264Stream stream{caps_.get()};
  Bytes keyframe;
  const H264Slice intra_slice = stream.read_units(clip_[0], keyframe).value();
  Bytes unused_bytes;
  const H264Slice slice = stream.read_units(clip_[4], unused_bytes).value();
  std::mt19937 generator{1};
  constexpr int kFirstMacroblock = 7;
  std::vector<MotionVector> vectors(slice.size.count_macroblocks() - kFirstMacroblock);
  std::vector<MacroblockSamples> samples(slice.size.count_macroblocks());
  for (MotionVector& vector : vectors) {
    const int limit = 1 << generator() % 9;
    std::ranges::generate(vector,
                          [&] { return static_cast<int>(generator() % limit) - limit / 2; });
  }
  for (MacroblockSamples& macroblock : samples) {
    std::ranges::generate(macroblock, [&] { return 1 + generator() % 255; });
  }

  Bytes picture;
  ASSERT_TRUE(stream.append_unit(
      picture, write_predicted_slice(slice.copy_header(kFirstMacroblock), vectors)));
  const MotionField field = read_motion(clip_[0], picture, slice.size);
  ASSERT_FALSE(field.empty());
  EXPECT_THAT(std::span{field}.subspan(kFirstMacroblock), testing::ElementsAreArray(vectors));
  picture.clear();
  ASSERT_TRUE(stream.append_unit(picture, write_sample_slice(intra_slice.copy_header(0), samples)));
  EXPECT_EQ(read_samples(stream.get_parameter_sets(), picture, slice.size), samples);
}

TEST_P(SliceConcealmentTest, SurvivesChangedHeaders) {
  const auto parser = make_frame_parser(caps_.get());
  const SliceLayout layout = parser->parse_frame(clip_[1]).layout;
  std::mt19937 generator{2};
  int concealed_count = 0;
  for (int attempt = 0; attempt < 200; ++attempt) {
    Bytes keyframe = clip_[0];
    FramePart part{
        {clip_[1].begin() + static_cast<std::ptrdiff_t>(layout.slices[1].offset), clip_[1].end()},
        attempt % 2 == 0 ? kEndOfPicture : static_cast<std::uint32_t>(generator() % 300)};
    (attempt % 4 < 2 ? keyframe[generator() % 40] : part.bytes[generator() % 12]) =
        static_cast<std::byte>(generator());
    concealed_count += conceal_missing_slices(caps_.get(), keyframe, {&part, 1}) ? 1 : 0;
  }
  EXPECT_THAT(concealed_count, testing::AllOf(testing::Gt(0), testing::Lt(200)));
}

TEST_P(SliceConcealmentTest, GivesUpIfOverHalfIsMissing) {
  EXPECT_EQ(transfer_frames(std::span{clip_}.first(2), {0, 1, 2, 3}).size(), 2U);
  EXPECT_EQ(transfer_frames(std::span{clip_}.first(2), {0, 1, 2, 3, 4}).size(), 1U);
}

TEST_P(SliceConcealmentTest, KeyframeWithoutItsHeaderNeedsTheSameFormat) {
  const std::vector<Bytes> same_format{clip_[0], clip_[0]};
  EXPECT_EQ(transfer_frames(same_format, {0}), same_format);
  const std::vector<Bytes> changed_format{clip_[0], encode_clip(1, "ref=5")[0]};
  EXPECT_EQ(transfer_frames(changed_format, {0}).size(), 1U);
}

}  // namespace
}  // namespace mpdgram::gstreamer
