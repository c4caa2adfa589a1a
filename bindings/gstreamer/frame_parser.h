#pragma once

#include <gst/gst.h>

#include <memory>
#include <string>
#include <vector>

#include "bindings/gstreamer/video_types.h"

namespace mpdgram::gstreamer {

struct FrameDependencies {
  /// Whether decoding can start at this frame, with every output picture exact.
  bool is_keyframe = false;
  /// Whether later frames may depend on this one.
  bool is_reference = true;
  /// What must precede a keyframe when decoding starts at it.
  std::vector<std::byte> preamble;
  /// Whether it is a keyframe whose parameter sets were dropped upstream, and so is undecodable.
  bool lacks_parameter_sets = false;
  SliceLayout layout;  ///< Empty unless the codec is H.264.
};

/// Finds the dependencies of the frames of one stream in their bitstream. Buffer flags do not
/// suffice: x264enc marks the start of an intra refresh as a keyframe, and nvv4l2h264enc marks
/// none.
class FrameParser {
 public:
  virtual ~FrameParser() = default;
  /// Takes every frame, in decoding order.
  [[nodiscard]] virtual FrameDependencies parse_frame(Payload frame) = 0;
};

/// Returns the part of `caps` that cannot change without new parameter sets.
[[nodiscard]] std::string describe_coding_format(const GstCaps* caps);
/// Returns null unless `caps` are those of H.264, H.265, VP8, VP9, AV1, MPEG-1, MPEG-2 or still
/// images.
[[nodiscard]] std::unique_ptr<FrameParser> make_frame_parser(const GstCaps* caps);

}  // namespace mpdgram::gstreamer
