#pragma once

// Writes H.264 slices without a residual, for progressive 8-bit 4:2:0 pictures.

#include <array>
#include <span>

#include "bindings/gstreamer/bit_writer.h"

namespace mpdgram::gstreamer {

/// Horizontal and vertical, in quarters of a pixel.
using MotionVector = std::array<int, 2>;
/// 16 rows of luma, and 8 rows of each chroma component.
using MacroblockSamples = std::array<std::uint8_t, 384>;

/// A slice's header, and what the coding of its macroblocks depends on.
struct SliceStart {
  BitWriter header;  ///< From the NAL unit's first byte, with `cabac_init_idc` 0.
  int first_macroblock = 0;
  int column_count = 0;  ///< Of macroblocks in the picture.
  int quantizer = 0;
  bool uses_cabac = false;
  bool has_many_references = false;
};

// Each returns a NAL unit without a start code, with one macroblock for each element of the span.

/// Copies each macroblock from the first reference picture. The header must be of a P slice.
[[nodiscard]] std::vector<std::byte> write_predicted_slice(SliceStart start,
                                                           std::span<const MotionVector> vectors);
/// The header must be of an I slice.
[[nodiscard]] std::vector<std::byte> write_sample_slice(SliceStart start,
                                                        std::span<const MacroblockSamples> samples);

}  // namespace mpdgram::gstreamer
