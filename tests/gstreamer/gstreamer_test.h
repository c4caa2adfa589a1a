#pragma once

#include <gst/gst.h>
#include <gtest/gtest.h>

namespace mpdgram::gstreamer {

/// Initializes GStreamer without the host's plugins.
class GstreamerTest : public testing::Test {
 protected:
  GstreamerTest() {
    g_setenv("GST_REGISTRY_DISABLE", "yes", TRUE);
    gst_init(nullptr, nullptr);
  }
};

}  // namespace mpdgram::gstreamer
