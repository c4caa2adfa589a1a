#pragma once

#include <array>
#include <cstdint>

#include "bindings/gstreamer/bit_writer.h"

namespace mpdgram::gstreamer {

/// The arithmetic encoder of ITU-T H.264, clause 9.3.4, for `cabac_init_idc` 0. It has only the
/// contexts that macroblocks without a residual need.
class CabacEncoder {
 public:
  /// The first ctxIdx of each syntax element.
  enum Context : std::uint8_t {
    intra_type = 3,
    skip_flag = 11,
    predicted_type = 14,
    horizontal_motion = 40,
    vertical_motion = 47,
    reference_index = 54,
    luma_pattern = 73,
    chroma_pattern = 77,
  };

  /// `output` must be aligned when the first bin is encoded.
  CabacEncoder(BitWriter& output, int slice_quantizer);

  void encode_decision(int context_index, bool bin);
  void encode_bypass(bool bin);
  /// After `true`, the output ends with a 1 bit, and the next bin starts a new code word.
  void encode_terminate(bool bin);

 private:
  struct Model {
    std::uint8_t state = 0;
    bool most_probable_bin = false;
  };
  struct Interval {
    std::uint32_t low = 0;
    std::uint32_t range = 510;
    std::uint32_t outstanding_bit_count = 0;
    bool is_first_bit = true;
  };

  void renormalize();
  void put_bit(bool bit);

  BitWriter& output_;
  std::array<Model, chroma_pattern + 1> models_;
  Interval interval_;
};

}  // namespace mpdgram::gstreamer
