#pragma once

#include <gst/gst.h>

namespace mpdgram::gstreamer {

/// Removes each field whose type or value is not a known one. Audio, video and image caps also lose
/// the fields with unknown names. Decoders and muxers size buffers and divide by these values.
void remove_unsafe_fields(GstStructure* structure);

}  // namespace mpdgram::gstreamer
