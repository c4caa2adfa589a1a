#pragma once

#include <gst/gst.h>

#include <memory>

namespace mpdgram::gstreamer {

struct Releaser {
  void operator()(gpointer object) const { gst_object_unref(object); }
  void operator()(GstCaps* caps) const { gst_caps_unref(caps); }
  void operator()(GstBuffer* buffer) const { gst_buffer_unref(buffer); }
  void operator()(GstPoll* poll) const { gst_poll_free(poll); }
  void operator()(GstStructure* structure) const { gst_structure_free(structure); }
  void operator()(GMatchInfo* match) const { g_match_info_unref(match); }
  void operator()(gchar* text) const { g_free(text); }
};

/// Owns the result of a function with the annotation "transfer full".
template <typename Object>
using Owned = std::unique_ptr<Object, Releaser>;

}  // namespace mpdgram::gstreamer
