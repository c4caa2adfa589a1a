#pragma once

#include "bindings/gstreamer/owned_pointer.h"

namespace mpdgram::gstreamer {

/// Returns the source pad that feeds the element of `source_pad`, or null unless there is just one.
[[nodiscard]] inline Owned<GstPad> get_upstream_pad(GstPad* source_pad) {
  const Owned<GstPad> input_pad{gst_pad_get_single_internal_link(source_pad)};
  return Owned<GstPad>{input_pad ? gst_pad_get_peer(input_pad.get()) : nullptr};
}

}  // namespace mpdgram::gstreamer
