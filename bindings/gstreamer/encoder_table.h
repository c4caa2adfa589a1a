#pragma once

// What the sink knows about each encoder. docs/guide/video.md has the same table.

#include <array>
#include <cstdint>
#include <string_view>

namespace mpdgram::gstreamer {

struct EncoderTraits {
  const char* factory_pattern = "";
  const char* bitrate_property = "";
  /// If set, `bitrate_property` is a GstStructure, and this is its field.
  const char* bitrate_field = nullptr;
  std::uint64_t bits_per_unit = 1;
  /// Whether a change of the bit rate causes a keyframe.
  bool restarts_at_change = false;
  /// An action signal that requests a keyframe, for an encoder that ignores force-key-unit events.
  const char* keyframe_signal = nullptr;
  /// For another such encoder: a property whose value 0 makes the next frame a keyframe.
  const char* keyframe_interval_property = nullptr;
  /// A serialized GstStructure. Its fields limit the size of keyframes, and replace the default
  /// values of properties. "{buffer}" is 100 ms of the encoder's bit rate.
  std::string_view default_settings = "settings";
  /// A boolean property that makes the encoder answer a keyframe request with no keyframe.
  const char* intra_refresh_property = nullptr;
  /// A `guint` property. While it is 0, a change of the bit rate changes the stream's level, which
  /// stops a recording. The encoder fails to start if it is below the bit rate.
  const char* max_bitrate_property = nullptr;
  /// The name in `option-string` of the limit of a slice's bytes.
  const char* slice_size_option = nullptr;
};

inline constexpr std::string_view kVpxSettings =
    "settings, end-usage=cbr, buffer-size=150, buffer-initial-size=100, buffer-optimal-size=100, "
    "max-intra-bitrate=300";

inline constexpr auto kEncoderTable = std::to_array<EncoderTraits>({
    // Tested with the encoder.
    {.factory_pattern = "x264enc",
     .bitrate_property = "bitrate",
     .bits_per_unit = 1000,
     .default_settings = "settings, vbv-buf-capacity=100",
     .intra_refresh_property = "intra-refresh",
     .slice_size_option = "slice-max-size"},
    {.factory_pattern = "x265enc",
     .bitrate_property = "bitrate",
     .bits_per_unit = 1000,
     .restarts_at_change = true,
     // Without `vbv-maxrate`, which cannot change while playing, x265 takes the bit rate for it.
     .default_settings = "settings, option-string=\"open-gop=0:ipratio=1:vbv-bufsize={buffer}\""},
    {.factory_pattern = "openh264enc",
     .bitrate_property = "bitrate",
     .default_settings = "settings, rate-control=bitrate",
     .max_bitrate_property = "max-bitrate"},
    {.factory_pattern = "vp?enc",
     .bitrate_property = "target-bitrate",
     .default_settings = kVpxSettings},
    {.factory_pattern = "av1enc",
     .bitrate_property = "target-bitrate",
     .bits_per_unit = 1000,
     .keyframe_interval_property = "keyframe-max-dist",
     .default_settings = "settings, end-usage=cbr, max-quantizer=63, buf-sz=150, "
                         "buf-initial-sz=100, buf-optimal-sz=100, keyframe-max-dist=300"},
    // Tested only with models of the elements' properties and signals.
    {.factory_pattern = "nvv4l2*enc",
     .bitrate_property = "bitrate",
     .keyframe_signal = "force-IDR"},
    {.factory_pattern = "v4l2*enc",
     .bitrate_property = "extra-controls",
     .bitrate_field = "video_bitrate"},
    {.factory_pattern = "va*enc",
     .bitrate_property = "bitrate",
     .bits_per_unit = 1000,
     .restarts_at_change = true},
    {.factory_pattern = "mpp*enc", .bitrate_property = "bps"},
});

}  // namespace mpdgram::gstreamer
