#pragma once

#include <gst/gst.h>

#include <memory>
#include <optional>
#include <vector>

#include "bindings/gstreamer/picture_analysis.h"

struct _GstH264NalParser;  // NOLINT(readability-identifier-naming)

namespace mpdgram::gstreamer {

[[nodiscard]] inline const guint8* get_data(Payload bytes) {
  return reinterpret_cast<const guint8*>(bytes.data());
}

/// Returns `first_mb_in_slice` of the slice `unit`, which has no start code.
[[nodiscard]] std::optional<std::uint32_t> read_first_macroblock(Payload unit);

/// The header of a received slice.
struct H264Slice {
  PictureSize size;
  int first_macroblock = 0;
  bool is_intra = false;
  bool is_predicted = false;
  /// Whether the picture has 8-bit 4:2:0 samples, no fields and one slice group.
  bool is_progressive_420 = false;
  SliceStart coding;  ///< Without `header` and `first_macroblock`.
  std::byte unit_header{};
  std::vector<bool> header_fields;  ///< After `first_mb_in_slice`, with `cabac_init_idc` 0.

  /// Returns the start of another slice of the same picture.
  [[nodiscard]] SliceStart copy_header(int other_first_macroblock) const;
};

/// Reads and writes the NAL units of an H.264 stream, with start codes or with lengths.
class H264Stream {
 public:
  explicit H264Stream(const GstCaps* caps);

  /// Stores the parameter sets in `bytes`, and appends its slices to `byte_stream`. Returns the
  /// header of the first slice, if that is valid.
  [[nodiscard]] std::optional<H264Slice> read_units(Payload bytes,
                                                    std::vector<std::byte>& byte_stream);
  /// Returns those of the caps and of read_units, as a byte stream.
  [[nodiscard]] const std::vector<std::byte>& get_parameter_sets() const { return parameter_sets_; }
  /// Returns false if the stream's lengths are too short for `unit`.
  [[nodiscard]] bool append_unit(std::vector<std::byte>& frame, Payload unit) const;

 private:
  std::unique_ptr<_GstH264NalParser, void (*)(_GstH264NalParser*)> parser_;
  guint8 length_size_ = 0;  ///< 0 if the units have start codes.
  std::vector<std::byte> parameter_sets_;
};

}  // namespace mpdgram::gstreamer
