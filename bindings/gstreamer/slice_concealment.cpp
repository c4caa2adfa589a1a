#include "bindings/gstreamer/slice_concealment.h"

#include <algorithm>

#include "bindings/gstreamer/h264_stream.h"
#include "bindings/gstreamer/motion_interpolation.h"
#include "bindings/gstreamer/stream_caps.h"

namespace mpdgram::gstreamer {
namespace {

using Bytes = std::vector<std::byte>;

/// Level 5.2 has this limit, which bounds the time and memory that a sender can cause.
constexpr int kMaxMacroblockCount = 36864;

struct MissingRange {
  std::size_t next_part_index = 0;
  int first_macroblock = 0;
  int macroblock_end = 0;
};

/// The received slices of a picture.
struct PartialPicture {
  std::optional<H264Slice> first_slice;
  std::vector<MissingRange> missing_ranges;
  Bytes byte_stream;
};

bool is_supported(const H264Slice& slice) {
  return slice.is_progressive_420 && (slice.is_intra || slice.is_predicted) &&
         slice.size.count_macroblocks() <= kMaxMacroblockCount;
}

std::optional<PartialPicture> read_parts(H264Stream& stream, std::span<const FramePart> parts) {
  PartialPicture picture;
  int position = 0;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    std::optional<H264Slice> slice = stream.read_units(parts[index].bytes, picture.byte_stream);
    if (!slice) {
      continue;
    }
    const int first_macroblock = slice->first_macroblock;
    const int end = static_cast<int>(
        std::min<std::int64_t>(parts[index].macroblock_end, slice->size.count_macroblocks()));
    if (!is_supported(*slice) || first_macroblock < position || end <= first_macroblock ||
        (picture.first_slice && slice->size != picture.first_slice->size)) {
      return std::nullopt;
    }
    if (first_macroblock > position) {
      picture.missing_ranges.push_back({index, position, first_macroblock});
    }
    position = end;
    if (!picture.first_slice) {
      picture.first_slice = std::move(slice);
    }
  }
  if (!picture.first_slice) {
    return std::nullopt;
  }
  const int count = picture.first_slice->size.count_macroblocks();
  if (position < count) {
    picture.missing_ranges.push_back({parts.size(), position, count});
  }
  int missing_count = 0;
  for (const MissingRange& range : picture.missing_ranges) {
    missing_count += range.macroblock_end - range.first_macroblock;
  }
  return 2 * missing_count <= count ? std::optional{std::move(picture)} : std::nullopt;
}

/// Returns a NAL unit for each missing range, or none after a failure.
std::vector<Bytes> write_predicted_slices(const PartialPicture& picture, Payload keyframe_start) {
  const H264Slice& slice = *picture.first_slice;
  const MotionField field = read_motion(keyframe_start, picture.byte_stream, slice.size);
  std::vector<Bytes> units;
  for (const MissingRange& range :
       field.empty() ? std::span<const MissingRange>{} : picture.missing_ranges) {
    std::vector<MotionVector> vectors;
    for (int index = range.first_macroblock; index < range.macroblock_end; ++index) {
      vectors.push_back(interpolate_motion(field, slice.size, index));
    }
    units.push_back(write_predicted_slice(slice.copy_header(range.first_macroblock), vectors));
  }
  return units;
}

/// Likewise, for a picture that has no reference.
std::vector<Bytes> write_sample_slices(const PartialPicture& picture, Payload parameter_sets) {
  const H264Slice& slice = *picture.first_slice;
  const auto samples = read_samples(parameter_sets, picture.byte_stream, slice.size);
  std::vector<Bytes> units;
  for (const MissingRange& range :
       samples.empty() ? std::span<const MissingRange>{} : picture.missing_ranges) {
    units.push_back(write_sample_slice(
        slice.copy_header(range.first_macroblock),
        std::span{samples}.first(range.macroblock_end).subspan(range.first_macroblock)));
  }
  return units;
}

}  // namespace

std::optional<Bytes> conceal_missing_slices(const GstCaps* caps, Payload keyframe_start,
                                            std::span<const FramePart> parts) {
  H264Stream stream{caps};
  Bytes keyframe_slices;
  (void)stream.read_units(keyframe_start, keyframe_slices);
  Bytes decoder_start = stream.get_parameter_sets();
  decoder_start.insert(decoder_start.end(), keyframe_slices.begin(), keyframe_slices.end());
  const auto picture = read_parts(stream, parts);
  if (!picture) {
    return std::nullopt;
  }
  const std::vector<Bytes> units = picture->first_slice->is_intra
                                       ? write_sample_slices(*picture, stream.get_parameter_sets())
                                       : write_predicted_slices(*picture, decoder_start);
  if (units.size() != picture->missing_ranges.size()) {
    return std::nullopt;
  }
  Bytes frame;
  for (std::size_t index = 0, unit_index = 0; index <= parts.size(); ++index) {
    if (unit_index < units.size() && picture->missing_ranges[unit_index].next_part_index == index) {
      if (!stream.append_unit(frame, units[unit_index])) {
        return std::nullopt;
      }
      ++unit_index;
    }
    if (index < parts.size()) {
      frame.insert(frame.end(), parts[index].bytes.begin(), parts[index].bytes.end());
    }
  }
  return frame;
}

std::optional<Bytes> conceal_frame(std::string_view caps, Payload keyframe_start,
                                   std::span<const FramePart> parts) {
  const auto parsed_caps = parse_untrusted_caps(caps);
  return parsed_caps ? conceal_missing_slices(parsed_caps.get(), keyframe_start, parts)
                     : std::nullopt;
}

}  // namespace mpdgram::gstreamer
