#include "bindings/gstreamer/channel_client.h"
#include "bindings/gstreamer/elements.h"

namespace mpdgram::gstreamer {
namespace {

gboolean register_elements(GstPlugin* plugin) {
  GST_DEBUG_CATEGORY_INIT(mpdgram_debug_category, "mpdgram", 0, "mpdgramsink and mpdgramsrc");
  register_concealed_meta();
  return gst_element_register(plugin, "mpdgrammark", GST_RANK_NONE, mpdgram_mark_get_type()) &&
         gst_element_register(plugin, "mpdgramsink", GST_RANK_NONE, mpdgram_sink_get_type()) &&
         gst_element_register(plugin, "mpdgramsrc", GST_RANK_NONE, mpdgram_src_get_type());
}

}  // namespace

#define PACKAGE "mpdgram"
GST_PLUGIN_DEFINE(GST_VERSION_MAJOR, GST_VERSION_MINOR, mpdgram,
                  "Live video through an mpdgram daemon", register_elements, MPDGRAM_VERSION,
                  "Apache 2.0", PACKAGE, "Unknown package origin")

}  // namespace mpdgram::gstreamer
