#pragma once

#include <glib-object.h>

namespace mpdgram::gstreamer {

[[nodiscard]] GType mpdgram_sink_get_type();
[[nodiscard]] GType mpdgram_src_get_type();

}  // namespace mpdgram::gstreamer
