#pragma once

#include <gst/gst.h>

namespace mpdgram::gstreamer {

[[nodiscard]] GType mpdgram_sink_get_type();
[[nodiscard]] GType mpdgram_src_get_type();
[[nodiscard]] GType mpdgram_mark_get_type();

/// Must be called once, before mark_as_concealed.
void register_concealed_meta();
/// Sets the flag CORRUPTED, and adds the meta that mpdgrammark looks for.
void mark_as_concealed(GstBuffer* buffer);

}  // namespace mpdgram::gstreamer
