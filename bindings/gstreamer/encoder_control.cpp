#include "bindings/gstreamer/encoder_control.h"

#include <gst/video/video.h>

namespace mpdgram::gstreamer {
namespace {

/// Encoders differ in the unit, and state it only in the description of the property.
std::uint64_t get_bits_per_unit(GParamSpec* property) {
  const gchar* const description = g_param_spec_get_blurb(property);
  const bool is_in_kilobits =
      description != nullptr && g_regex_match_simple("kbit|kbps|kb/s|kilobit", description,
                                                     G_REGEX_CASELESS, GRegexMatchFlags{}) != 0;
  return is_in_kilobits ? 1000 : 1;
}

Owned<GstElement> find_upstream_encoder(GstPad* sink_pad) {
  for (Owned<GstPad> source_pad{gst_pad_get_peer(sink_pad)}; source_pad;) {
    Owned<GstElement> element{gst_pad_get_parent_element(source_pad.get())};
    if (GST_IS_VIDEO_ENCODER(element.get())) {
      return element;
    }
    const Owned<GstPad> input_pad{gst_pad_get_single_internal_link(source_pad.get())};
    source_pad.reset(input_pad ? gst_pad_get_peer(input_pad.get()) : nullptr);
  }
  return nullptr;
}

}  // namespace

std::optional<EncoderControl> EncoderControl::find_upstream(GstPad* sink_pad) {
  if (Owned<GstElement> encoder = find_upstream_encoder(sink_pad)) {
    for (const char* name : {"bitrate", "target-bitrate"}) {
      if (auto* property = g_object_class_find_property(G_OBJECT_GET_CLASS(encoder.get()), name)) {
        return EncoderControl{std::move(encoder), property};
      }
    }
  }
  return std::nullopt;
}

EncoderControl::EncoderControl(Owned<GstElement> encoder, GParamSpec* property)
    : encoder_(std::move(encoder)),
      property_(property),
      bits_per_unit_(get_bits_per_unit(property)) {}

// GObject converts between G_TYPE_UINT64 and the integer type of the property.
std::uint64_t EncoderControl::get_bitrate() const {
  GValue value = G_VALUE_INIT;
  g_object_get_property(G_OBJECT(encoder_.get()), property_->name,
                        g_value_init(&value, G_TYPE_UINT64));
  return g_value_get_uint64(&value) * bits_per_unit_;
}

void EncoderControl::set_bitrate(std::uint64_t bitrate) const {
  GValue value = G_VALUE_INIT;
  g_value_set_uint64(g_value_init(&value, G_TYPE_UINT64), bitrate / bits_per_unit_);
  g_object_set_property(G_OBJECT(encoder_.get()), property_->name, &value);
}

}  // namespace mpdgram::gstreamer
