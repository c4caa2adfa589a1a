#pragma once

// The caps that the elements accept.

#include <string_view>

#include "bindings/gstreamer/owned_pointer.h"

namespace mpdgram::gstreamer {

/// Returns the subset of `caps` in which a buffer is a whole frame.
[[nodiscard]] Owned<GstCaps> restrict_to_whole_frames(const GstCaps* caps);

/// Parses caps from another host. Returns null unless they are fixed, have at most 16 KiB, and
/// consist of scalars, buffers and arrays. GStreamer's parser recurses without a limit for nested
/// values, and calls the deserializer of any type that the text names.
[[nodiscard]] Owned<GstCaps> parse_untrusted_caps(std::string_view text);

}  // namespace mpdgram::gstreamer
