#pragma once

// Decoders differ in what they show for a missing H.264 slice. So the source writes a slice of its
// own in that position, and every decoder shows the same picture. See journal/video-slices.md.

#include <gst/gst.h>

#include <optional>
#include <span>
#include <vector>

#include "bindings/gstreamer/video_types.h"

namespace mpdgram::gstreamer {

/// Returns the frame of `parts`, with a slice for each range of macroblocks that they lack.
/// `keyframe_start` has the latest keyframe's parameter sets and one of its slices. Returns nothing
/// if over half of the picture is missing, or unless its slices are I or P slices of a progressive
/// 8-bit 4:2:0 stream.
[[nodiscard]] std::optional<std::vector<std::byte>> conceal_missing_slices(
    const GstCaps* caps, Payload keyframe_start, std::span<const FramePart> parts);
/// A video::Concealer that calls conceal_missing_slices.
[[nodiscard]] std::optional<std::vector<std::byte>> conceal_frame(std::string_view caps,
                                                                  Payload keyframe_start,
                                                                  std::span<const FramePart> parts);

}  // namespace mpdgram::gstreamer
