#include "bindings/gstreamer/encoder_control.h"

#include <algorithm>
#include <string>
#include <utility>

#include "bindings/gstreamer/upstream_pad.h"

namespace mpdgram::gstreamer {
namespace {

GParamSpec* find_property(GstElement* element, const char* name) {
  return g_object_class_find_property(G_OBJECT_GET_CLASS(element), name);
}

Owned<GstElement> find_upstream_encoder(GstPad* sink_pad) {
  for (Owned<GstPad> source_pad{gst_pad_get_peer(sink_pad)}; source_pad;) {
    Owned<GstElement> element{gst_pad_get_parent_element(source_pad.get())};
    if (GST_IS_VIDEO_ENCODER(element.get())) {
      return element;
    }
    source_pad = get_upstream_pad(source_pad.get());
  }
  return nullptr;
}

/// Encoders differ in the unit, and state it only in the description of the property.
std::uint64_t guess_bits_per_unit(GParamSpec* property) {
  const gchar* const description = g_param_spec_get_blurb(property);
  const bool is_in_kilobits =
      description != nullptr && g_regex_match_simple("kbit|kbps|kb/s|kilobit", description,
                                                     G_REGEX_CASELESS, GRegexMatchFlags{}) != 0;
  return is_in_kilobits ? 1000 : 1;
}

std::optional<EncoderTraits> find_traits(GstElement* encoder) {
  GstElementFactory* const factory = gst_element_get_factory(encoder);
  for (const EncoderTraits& traits : kEncoderTable) {
    if (factory != nullptr &&
        g_pattern_match_simple(traits.factory_pattern, GST_OBJECT_NAME(factory)) != FALSE &&
        find_property(encoder, traits.bitrate_property) != nullptr) {
      return traits;
    }
  }
  for (const char* name : {"bitrate", "target-bitrate"}) {
    if (GParamSpec* const property = find_property(encoder, name)) {
      return EncoderTraits{.bitrate_property = name,
                           .bits_per_unit = guess_bits_per_unit(property)};
    }
  }
  return std::nullopt;
}

void replace_placeholder(std::string& text, std::string_view placeholder, std::uint64_t value) {
  if (const std::size_t index = text.find(placeholder); index != std::string::npos) {
    text.replace(index, placeholder.size(), std::to_string(value));
  }
}

}  // namespace

std::optional<EncoderControl> EncoderControl::find_upstream(GstPad* sink_pad) {
  Owned<GstElement> encoder = find_upstream_encoder(sink_pad);
  const auto traits = encoder ? find_traits(encoder.get()) : std::nullopt;
  return traits ? std::optional{EncoderControl{std::move(encoder), *traits}} : std::nullopt;
}

void EncoderControl::apply_default_settings(std::uint64_t max_bitrate) const {
  if (has_started()) {
    return;
  }
  std::string text{traits_.default_settings};
  replace_placeholder(text, "{buffer}", max_bitrate / traits_.bits_per_unit / 10);
  const Owned<GstStructure> settings{gst_structure_from_string(text.c_str(), nullptr)};
  for (int index = 0; index < gst_structure_n_fields(settings.get()); ++index) {
    const gchar* const name = gst_structure_nth_field_name(settings.get(), index);
    apply_default_setting(name, gst_structure_get_value(settings.get(), name));
  }
}

void EncoderControl::apply_default_setting(const char* name, const GValue* value) const {
  GParamSpec* const property = find_property(encoder_.get(), name);
  if (property == nullptr) {
    return;  // Another version of the element.
  }
  GObject* const encoder = G_OBJECT(encoder_.get());
  GValue current_value = G_VALUE_INIT;
  g_object_get_property(encoder, name, &current_value);
  // The value of an earlier start is not the user's, and may be for another bit rate.
  const std::string key = std::string{"mpdgram-default-"} + name;
  if (g_param_value_defaults(property, &current_value) != FALSE ||
      g_strcmp0(Owned<gchar>{gst_value_serialize(&current_value)}.get(),
                static_cast<const gchar*>(g_object_get_data(encoder, key.c_str()))) == 0) {
    gchar* const text = gst_value_serialize(value);
    g_object_set_data_full(encoder, key.c_str(), text, g_free);
    gst_util_set_object_arg(encoder, name, text);
  }
  g_value_unset(&current_value);
}

void EncoderControl::limit_slice_size(std::size_t max_size) const {
  if (traits_.slice_size_option == nullptr || has_started()) {
    return;
  }
  constexpr const char* kSuffixKey = "mpdgram-slice-option";
  GObject* const encoder = G_OBJECT(encoder_.get());
  gchar* text = nullptr;
  g_object_get(encoder, "option-string", &text, nullptr);
  const Owned<gchar> original_options{text};
  std::string options = text != nullptr ? text : "";
  const auto* const previous_suffix =
      static_cast<const gchar*>(g_object_get_data(encoder, kSuffixKey));
  if (previous_suffix != nullptr && options.ends_with(previous_suffix)) {
    options.resize(options.size() - std::string_view{previous_suffix}.size());
  }
  gchar* const suffix =
      max_size == 0 || options.find(traits_.slice_size_option) != std::string::npos
          ? nullptr
          : g_strdup_printf("%s%s=%zu", options.empty() ? "" : ":", traits_.slice_size_option,
                            max_size);
  options += suffix != nullptr ? suffix : "";
  g_object_set_data_full(encoder, kSuffixKey, suffix, g_free);
  g_object_set(encoder, "option-string", options.c_str(), nullptr);
}

bool EncoderControl::disable_intra_refresh() const {
  gboolean is_enabled = FALSE;
  if (traits_.intra_refresh_property != nullptr && !has_started()) {
    g_object_get(encoder_.get(), traits_.intra_refresh_property, &is_enabled, nullptr);
  }
  if (is_enabled != FALSE) {
    g_object_set(encoder_.get(), traits_.intra_refresh_property, FALSE, nullptr);
  }
  return is_enabled != FALSE;
}

Owned<GstStructure> EncoderControl::get_controls() const {
  GstStructure* controls = nullptr;
  g_object_get(encoder_.get(), traits_.bitrate_property, &controls, nullptr);
  return Owned<GstStructure>{controls != nullptr ? controls : gst_structure_new_empty("controls")};
}

// GObject converts between G_TYPE_UINT64 and the integer type of the property.
std::uint64_t EncoderControl::get_bitrate() const {
  if (traits_.bitrate_field != nullptr) {
    gint bitrate = 0;
    gst_structure_get_int(get_controls().get(), traits_.bitrate_field, &bitrate);
    return std::max(bitrate, 0);
  }
  GValue value = G_VALUE_INIT;
  g_object_get_property(G_OBJECT(encoder_.get()), traits_.bitrate_property,
                        g_value_init(&value, G_TYPE_UINT64));
  return g_value_get_uint64(&value) * traits_.bits_per_unit;
}

void EncoderControl::set_bitrate(std::uint64_t bitrate) const {
  if (traits_.bitrate_field != nullptr) {
    const Owned<GstStructure> controls = get_controls();
    gst_structure_set(controls.get(), traits_.bitrate_field, G_TYPE_INT, static_cast<gint>(bitrate),
                      nullptr);
    g_object_set(encoder_.get(), traits_.bitrate_property, controls.get(), nullptr);
    return;
  }
  GValue value = G_VALUE_INIT;
  g_value_set_uint64(g_value_init(&value, G_TYPE_UINT64), bitrate / traits_.bits_per_unit);
  g_object_set_property(G_OBJECT(encoder_.get()), traits_.bitrate_property, &value);
}

void EncoderControl::raise_max_bitrate(std::uint64_t bitrate) {
  if (bitrate > max_bitrate_) {
    replace_max_bitrate(static_cast<guint>(bitrate));
  }
}

void EncoderControl::restore_max_bitrate() { replace_max_bitrate(0); }

void EncoderControl::replace_max_bitrate(guint bitrate) {
  const char* const name = traits_.max_bitrate_property;
  if (name == nullptr) {
    return;
  }
  guint current_bitrate = 0;
  g_object_get(encoder_.get(), name, &current_bitrate, nullptr);
  if (current_bitrate == max_bitrate_) {
    max_bitrate_ = bitrate;
    g_object_set(encoder_.get(), name, bitrate, nullptr);
  }
}

void EncoderControl::prepare_frame(bool is_keyframe_due) {
  const char* const interval_property = traits_.keyframe_interval_property;
  if (const auto interval = std::exchange(suspended_keyframe_interval_, std::nullopt)) {
    g_object_set(encoder_.get(), interval_property, *interval, nullptr);
  }
  if (!is_keyframe_due) {
    return;
  }
  if (interval_property != nullptr) {
    g_object_get(encoder_.get(), interval_property, &suspended_keyframe_interval_.emplace(),
                 nullptr);
    g_object_set(encoder_.get(), interval_property, 0, nullptr);
  }
  // Vendors rename their elements, so the signal of any row applies to any encoder that has it.
  for (const EncoderTraits& traits : kEncoderTable) {
    if (traits.keyframe_signal != nullptr &&
        g_signal_lookup(traits.keyframe_signal, G_OBJECT_TYPE(encoder_.get())) != 0) {
      g_signal_emit_by_name(encoder_.get(), traits.keyframe_signal);
    }
  }
}

}  // namespace mpdgram::gstreamer
