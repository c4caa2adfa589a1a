#include "bindings/gstreamer/caps_fields.h"

#include <gst/video/video.h>

#include <algorithm>
#include <array>
#include <string>

namespace mpdgram::gstreamer {
namespace {

bool matches_pattern(const std::string& pattern, const char* text) {
  return text != nullptr && g_regex_match_simple(("\\A(?:" + pattern + ")\\z").c_str(), text,
                                                 G_REGEX_RAW, GRegexMatchFlags{}) != FALSE;
}

template <int Minimum, int Maximum>
bool is_integer(const GValue* value) {
  return G_VALUE_HOLDS_INT(value) && g_value_get_int(value) >= Minimum &&
         g_value_get_int(value) <= Maximum;
}

template <bool (*IsValid)(const GValue*)>
bool is_array(const GValue* value) {
  const guint size = GST_VALUE_HOLDS_ARRAY(value) ? gst_value_array_get_size(value) : 0;
  for (guint index = 0; index < size; ++index) {
    if (!IsValid(gst_value_array_get_value(value, index))) {
      return false;
    }
  }
  return size > 0;
}

bool is_fraction(const GValue* value, double minimum, double maximum, int max_term) {
  if (!GST_VALUE_HOLDS_FRACTION(value)) {
    return false;
  }
  const int numerator = gst_value_get_fraction_numerator(value);
  const int denominator = gst_value_get_fraction_denominator(value);
  return numerator >= minimum * denominator && numerator <= maximum * denominator &&
         std::max(numerator, denominator) <= max_term;
}

bool is_string(const GValue* value, const char* pattern) {
  return G_VALUE_HOLDS_STRING(value) && matches_pattern(pattern, g_value_get_string(value));
}

bool is_buffer(const GValue* value) {
  return GST_VALUE_HOLDS_BUFFER(value) && gst_value_get_buffer(value) != nullptr &&
         gst_buffer_get_size(gst_value_get_buffer(value)) > 0;
}

struct FieldRule {
  const char* name_pattern;
  bool (*is_valid)(const GValue*);
};

constexpr auto kFieldRules = std::to_array<FieldRule>({
    {"width|height", is_integer<1, 16384>},
    {"framerate", [](const GValue* value) { return is_fraction(value, 0, 1000, 100'000'000); }},
    {"pixel-aspect-ratio",
     [](const GValue* value) { return is_fraction(value, 0.01, 100, 65535); }},
    // In the other modes, a buffer holds only a part of a picture.
    {"interlace-mode",
     [](const GValue* value) { return is_string(value, "progressive|interleaved|mixed"); }},
    {"multiview-mode",
     [](const GValue* value) {
       return is_string(value, "mono|left|right|side-by-side|top-bottom");
     }},
    {"multiview-flags",
     [](const GValue* value) { return G_VALUE_TYPE(value) == GST_TYPE_VIDEO_MULTIVIEW_FLAGSET; }},
    {"stream-format|alignment|(base-)?profile|level|tier|format|variant|layout|h263version|"
     "chroma-format|chroma-site|colorimetry|colorspace|sampling|field-order|channel-mode|"
     "coded-picture-structure|mastering-display-info|content-light-level|allocation-method",
     [](const GValue* value) { return is_string(value, R"([\w.:+-]{1,128})"); }},
    {"parsed|framed|systemstream|annex-[a-z]",
     [](const GValue* value) { return G_VALUE_TYPE(value) == G_TYPE_BOOLEAN; }},
    {"[a-z]+version|layer|sof-marker|channel-mapping-family|(stream|coupled)-count",
     is_integer<0, 255>},
    {"bit-depth-(luma|chroma)|bpp|depth|num-components|channels", is_integer<1, 64>},
    {"rate|block_align", is_integer<1, 768'000>},
    {"bitrate", is_integer<1, 100'000'000>},
    {"blocks|subbands|bitpool|dct-length", is_integer<1, 320>},
    {"channel-mask", [](const GValue* value) { return G_VALUE_TYPE(value) == GST_TYPE_BITMASK; }},
    {"channel-mapping", is_array<is_integer<0, 255>>},
    {"codec_data", is_buffer},
    {"streamheader", is_array<is_buffer>},
});

/// RTP caps have the numbers of SDP parameters as strings.
bool is_valid_as_number(const FieldRule& rule, const GValue* value) {
  gint64 number = 0;
  if (!is_string(value, R"(\d{1,9})") ||
      g_ascii_string_to_signed(g_value_get_string(value), 10, 0, G_MAXINT, &number, nullptr) ==
          FALSE) {
    return false;
  }
  GValue integer = G_VALUE_INIT;
  g_value_set_int(g_value_init(&integer, G_TYPE_INT), static_cast<gint>(number));
  return rule.is_valid(&integer);
}

}  // namespace

void remove_unsafe_fields(GstStructure* structure) {
  const bool is_media =
      matches_pattern("(audio|video|image)/.*", gst_structure_get_name(structure));
  for (int index = gst_structure_n_fields(structure) - 1; index >= 0; --index) {
    const char* const name = gst_structure_nth_field_name(structure, index);
    const auto* const rule = std::ranges::find_if(kFieldRules, [&](const FieldRule& entry) {
      return matches_pattern(entry.name_pattern, name);
    });
    const GValue* const value = gst_structure_get_value(structure, name);
    const bool is_kept =
        rule == kFieldRules.end()
            ? !is_media
            : rule->is_valid(value) || (!is_media && is_valid_as_number(*rule, value));
    if (!is_kept) {
      gst_structure_remove_field(structure, name);
    }
  }
}

}  // namespace mpdgram::gstreamer
