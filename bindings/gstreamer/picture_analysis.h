#pragma once

// What libavcodec finds in the received slices of one H.264 picture. The motion vectors of a slice
// do not depend on any earlier picture, so nothing has to be decoded until a slice is lost.

#include <optional>
#include <vector>

#include "bindings/gstreamer/slice_writer.h"
#include "mpdgram/datagram.h"

namespace mpdgram::gstreamer {

struct PictureSize {
  int column_count = 0;
  int row_count = 0;

  [[nodiscard]] int count_macroblocks() const { return column_count * row_count; }
  friend bool operator==(const PictureSize&, const PictureSize&) = default;
};

/// The mean motion of each macroblock, unless it is intra-coded or missing.
using MotionField = std::vector<std::optional<MotionVector>>;

// The arguments are byte streams. `keyframe_start` has the parameter sets, and at least one slice
// of an IDR picture. Both functions return an empty result if `picture` cannot be decoded.

[[nodiscard]] MotionField read_motion(Payload keyframe_start, Payload picture, PictureSize size);
/// Returns each macroblock of an intra picture. Missing ones are interpolated.
[[nodiscard]] std::vector<MacroblockSamples> read_samples(Payload parameter_sets, Payload picture,
                                                          PictureSize size);

}  // namespace mpdgram::gstreamer
