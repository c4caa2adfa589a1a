#include "bindings/gstreamer/stream_caps.h"

#include <gst/video/video.h>

#include <atomic>
#include <string>

#include "bindings/gstreamer/caps_fields.h"

namespace mpdgram::gstreamer {
namespace {

/// Theora's caps, which contain its stream headers, have about 7 KB.
constexpr std::size_t kMaxCapsSize = std::size_t{16} * 1024;
constexpr int kMaxFieldCount = 64;
/// One structure. Its arrays must be well-formed, because GStreamer leaks the others.
constexpr const char* kCapsPattern = R"regex(
  \A [A-Za-z] [\w/.+-]{0,63}+
  (?: , \ * [A-Za-z] [\w.+-]{0,63}+ =
      (?: \(buffer\) < \ ? ((?:[[:xdigit:]]{2})++) (?: , \ ? (?1) )*+ \ ? >
        | \(int\) < \ ? (-?[1-9]\d{0,8} | 0) (?: , \ ? (?2) )*+ \ ? >
        | (?: \( (?: string | u?int | gu?int64 | boolean | float | double | fraction | bitmask
                   | buffer | GstVideoMultiviewFlagsSet ) \) )?
          (?: [\w/.:+-]++ | " (?: [^"\\] | \\. )*+ " ) )
  )*+ \z)regex";

constexpr const char* kNamePattern = R"(\A [^,]+ | [\w.+-]{1,64} (?= =))";
/// GLib never frees the name of a structure or a field, so the process accepts few new ones.
constexpr int kMaxNewNameCount = 256;

GRegex* compile_pattern(const char* pattern) {
  constexpr auto kFlags = static_cast<GRegexCompileFlags>(G_REGEX_EXTENDED | G_REGEX_RAW);
  return g_regex_new(pattern, kFlags, GRegexMatchFlags{}, nullptr);
}

bool matches_caps_pattern(const std::string& text) {
  static GRegex* const pattern = compile_pattern(kCapsPattern);
  return g_regex_match(pattern, text.c_str(), GRegexMatchFlags{}, nullptr) != FALSE;
}

/// Returns false if `text` has more new names than are left.
bool intern_names(const std::string& text) {
  static GRegex* const pattern = compile_pattern(kNamePattern);
  static std::atomic<int> new_name_count = 0;
  GMatchInfo* match = nullptr;
  g_regex_match(pattern, text.c_str(), GRegexMatchFlags{}, &match);
  const Owned<GMatchInfo> owner{match};
  for (; g_match_info_matches(match) != FALSE; g_match_info_next(match, nullptr)) {
    if (const Owned<gchar> name{g_match_info_fetch(match, 0)};
        g_quark_try_string(name.get()) == 0) {
      if (new_name_count >= kMaxNewNameCount) {
        return false;
      }
      ++new_name_count;
      g_quark_from_string(name.get());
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
  if (text.size() > kMaxCapsSize ||
      g_utf8_validate_len(text.data(), text.size(), nullptr) == FALSE) {
    return nullptr;
  }
  const std::string terminated_text{text};
  if (!matches_caps_pattern(terminated_text) || !intern_names(terminated_text)) {
    return nullptr;
  }
  g_type_ensure(GST_TYPE_VIDEO_MULTIVIEW_FLAGSET);
  Owned<GstCaps> caps{gst_caps_from_string(terminated_text.c_str())};
  if (!caps || gst_caps_is_fixed(caps.get()) == FALSE ||
      gst_structure_n_fields(gst_caps_get_structure(caps.get(), 0)) > kMaxFieldCount) {
    return nullptr;
  }
  remove_unsafe_fields(gst_caps_get_structure(caps.get(), 0));
  return caps;
}

}  // namespace mpdgram::gstreamer
