#pragma once

#include <cstdint>
#include <optional>

#include "bindings/gstreamer/owned_pointer.h"

namespace mpdgram::gstreamer {

/// The bit rate property of a video encoder. Rates are in bits per second.
class EncoderControl {
 public:
  /// Returns nothing unless the nearest video encoder upstream of `sink_pad` has such a property.
  [[nodiscard]] static std::optional<EncoderControl> find_upstream(GstPad* sink_pad);

  [[nodiscard]] std::uint64_t get_bitrate() const;
  void set_bitrate(std::uint64_t bitrate) const;

 private:
  EncoderControl(Owned<GstElement> encoder, GParamSpec* property);

  Owned<GstElement> encoder_;
  GParamSpec* property_;
  std::uint64_t bits_per_unit_;
};

}  // namespace mpdgram::gstreamer
