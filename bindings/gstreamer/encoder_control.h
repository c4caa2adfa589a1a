#pragma once

#include <gst/video/video.h>

#include <cstdint>
#include <optional>

#include "bindings/gstreamer/encoder_table.h"
#include "bindings/gstreamer/owned_pointer.h"

namespace mpdgram::gstreamer {

/// Controls a video encoder as its EncoderTraits say. Rates are in bits per second.
class EncoderControl {
 public:
  /// Returns the nearest video encoder upstream of `sink_pad`, if it has a bit rate property.
  [[nodiscard]] static std::optional<EncoderControl> find_upstream(GstPad* sink_pad);

  [[nodiscard]] const EncoderTraits& get_traits() const { return traits_; }
  [[nodiscard]] const char* get_name() const { return GST_OBJECT_NAME(encoder_.get()); }
  [[nodiscard]] GstPad* get_input_pad() const { return GST_VIDEO_ENCODER_SINK_PAD(encoder_.get()); }

  /// These three have no effect once the encoder has started. `max_bitrate` may be 0 if unknown.
  void apply_default_settings(std::uint64_t max_bitrate) const;
  /// Keeps a limit that the application has set. 0 removes the limit of an earlier call.
  void limit_slice_size(std::size_t max_size) const;
  /// Returns whether intra refresh was on.
  [[nodiscard]] bool disable_intra_refresh() const;

  /// Returns 0 if the encoder chooses its own.
  [[nodiscard]] std::uint64_t get_bitrate() const;
  void set_bitrate(std::uint64_t bitrate) const;
  /// Raises the `max_bitrate_property` to `bitrate`, unless the application has set that property.
  void raise_max_bitrate(std::uint64_t bitrate);
  void restore_max_bitrate();
  /// Call it before each frame. It supplements a force-key-unit event, for encoders that ignore it.
  void prepare_frame(bool is_keyframe_due);

 private:
  EncoderControl(Owned<GstElement> encoder, const EncoderTraits& traits)
      : encoder_(std::move(encoder)), traits_(traits) {}

  [[nodiscard]] bool has_started() const { return GST_STATE(encoder_.get()) > GST_STATE_READY; }
  void apply_default_setting(const char* name, const GValue* value) const;
  [[nodiscard]] Owned<GstStructure> get_controls() const;
  void replace_max_bitrate(guint bitrate);

  Owned<GstElement> encoder_;
  EncoderTraits traits_;
  std::optional<gint> suspended_keyframe_interval_;
  guint max_bitrate_ = 0;  ///< The value that this object has set.
};

}  // namespace mpdgram::gstreamer
