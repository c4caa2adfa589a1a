#include "bindings/gstreamer/stream_caps.h"

#include <gst/video/video.h>

#include <algorithm>
#include <array>
#include <string>

namespace mpdgram::gstreamer {
namespace {

/// Theora's caps, which contain its stream headers, have about 7 KB.
constexpr std::size_t kMaxCapsSize = std::size_t{16} * 1024;
constexpr int kMaxArrayCount = 8;
constexpr auto kAllowedTypes = std::to_array<std::string_view>(
    {"(string)", "(int)", "(uint)", "(gint64)", "(guint64)", "(boolean)", "(float)", "(double)",
     "(fraction)", "(bitmask)", "(buffer)", "(GstVideoMultiviewFlagsSet)"});

bool has_only_allowed_types(std::string_view text) {
  for (auto index = text.find('('); index != text.npos; index = text.find('(', index + 1)) {
    if (std::ranges::none_of(kAllowedTypes, [&](std::string_view type) {
          return text.substr(index).starts_with(type);
        })) {
      return false;
    }
  }
  return true;
}

const char* find_frame_alignment(const GstStructure* structure) {
  const std::string_view name = gst_structure_get_name(structure);
  if (name == "video/x-h264" || name == "video/x-h265") {
    return "au";
  }
  return name == "video/x-av1" ? "tu" : nullptr;
}

}  // namespace

Owned<GstCaps> restrict_to_whole_frames(const GstCaps* caps) {
  if (caps == nullptr || gst_caps_is_any(caps) != FALSE) {
    return Owned<GstCaps>{gst_caps_new_any()};
  }
  Owned<GstCaps> result{gst_caps_new_empty()};
  for (guint index = 0; index < gst_caps_get_size(caps); ++index) {
    const Owned<GstCaps> offered_caps{gst_caps_copy_nth(caps, index)};
    const Owned<GstCaps> aligned_caps{gst_caps_copy_nth(caps, index)};
    const GstStructure* const structure = gst_caps_get_structure(caps, index);
    if (const char* alignment = find_frame_alignment(structure);
        alignment != nullptr && gst_structure_has_field(structure, "alignment") != FALSE) {
      gst_caps_set_simple(aligned_caps.get(), "alignment", G_TYPE_STRING, alignment, nullptr);
    }
    gst_caps_append(result.get(), gst_caps_intersect(offered_caps.get(), aligned_caps.get()));
  }
  return result;
}

Owned<GstCaps> parse_untrusted_caps(std::string_view text) {
  if (text.size() > kMaxCapsSize || text.find_first_of("{[;") != text.npos ||
      std::ranges::count(text, '<') > kMaxArrayCount || !has_only_allowed_types(text) ||
      g_utf8_validate_len(text.data(), text.size(), nullptr) == FALSE) {
    return nullptr;
  }
  g_type_ensure(GST_TYPE_VIDEO_MULTIVIEW_FLAGSET);
  Owned<GstCaps> caps{gst_caps_from_string(std::string{text}.c_str())};
  return caps && gst_caps_is_fixed(caps.get()) != FALSE ? std::move(caps) : nullptr;
}

}  // namespace mpdgram::gstreamer
