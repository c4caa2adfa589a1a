// mpdgramsrc: the GstPushSrc and the properties around a Source.

#include <gst/base/gstpushsrc.h>

#include "bindings/gstreamer/elements.h"
#include "bindings/gstreamer/source.h"

namespace mpdgram::gstreamer {

struct MpdgramSrc {
  GstPushSrc parent;
  Source* source;
};

struct MpdgramSrcClass {
  GstPushSrcClass parent;
};

// NOLINTNEXTLINE: the names and casts are GObject's.
G_DEFINE_TYPE(MpdgramSrc, mpdgram_src, GST_TYPE_PUSH_SRC)

namespace {

constexpr guint kPipelineDelayProperty = ChannelSettings::next_property;
constexpr guint kConcealProperty = kPipelineDelayProperty + 1;

Source& get_source(gpointer element) { return *static_cast<MpdgramSrc*>(element)->source; }

void override_source_functions(GstBaseSrcClass* source_class) {
  source_class->start = [](GstBaseSrc* element) -> gboolean {
    return get_source(element).start_receiver();
  };
  source_class->stop = [](GstBaseSrc* element) -> gboolean {
    get_source(element).stop_receiver();
    return TRUE;
  };
  source_class->unlock = [](GstBaseSrc* element) -> gboolean {
    get_source(element).set_flushing(true);
    return TRUE;
  };
  source_class->unlock_stop = [](GstBaseSrc* element) -> gboolean {
    get_source(element).set_flushing(false);
    return TRUE;
  };
  source_class->query = [](GstBaseSrc* element, GstQuery* query) -> gboolean {
    if (GST_QUERY_TYPE(query) != GST_QUERY_LATENCY) {
      return GST_BASE_SRC_CLASS(mpdgram_src_parent_class)->query(element, query);
    }
    gst_query_set_latency(query, TRUE, get_source(element).get_latency().count(),
                          GST_CLOCK_TIME_NONE);
    return TRUE;
  };
  source_class->negotiate = nullptr;  // The caps come with each keyframe.
}

GstPadProbeReturn observe_event(GstPad* /*pad*/, GstPadProbeInfo* info, gpointer element) {
  GstEvent* const event = gst_pad_probe_info_get_event(info);
  if (GST_EVENT_TYPE(event) == GST_EVENT_FLUSH_STOP) {
    get_source(element).handle_flush();
  } else if (GstClockTime latency = 0; GST_EVENT_TYPE(event) == GST_EVENT_LATENCY) {
    gst_event_parse_latency(event, &latency);
    get_source(element).set_display_latency(Duration{latency});
  }
  return GST_PAD_PROBE_OK;
}

}  // namespace

void mpdgram_src_init(MpdgramSrc* self) {
  GstBaseSrc* const element = &self->parent.parent;
  self->source = new Source{element};
  gst_base_src_set_live(element, TRUE);
  gst_base_src_set_format(element, GST_FORMAT_TIME);
  gst_pad_add_probe(
      element->srcpad,
      static_cast<GstPadProbeType>(GST_PAD_PROBE_TYPE_EVENT_BOTH | GST_PAD_PROBE_TYPE_EVENT_FLUSH),
      observe_event, self, nullptr);
}

void mpdgram_src_class_init(MpdgramSrcClass* klass) {
  GObjectClass* const object_class = G_OBJECT_CLASS(klass);
  object_class->set_property = [](GObject* object, guint property, const GValue* value,
                                  GParamSpec*) {
    ReceiverSettings& settings = get_source(object).get_settings();
    if (property == kConcealProperty) {
      settings.conceals = g_value_get_boolean(value) != FALSE;
    } else {
      settings.set_property(property, value);
    }
  };
  object_class->get_property = [](GObject* object, guint property, GValue* value, GParamSpec*) {
    Source& source = get_source(object);
    if (property == kPipelineDelayProperty) {
      g_value_set_uint(value, source.get_pipeline_delay() / std::chrono::milliseconds{1});
    } else if (property == kConcealProperty) {
      g_value_set_boolean(value, static_cast<gboolean>(source.get_settings().conceals));
    } else {
      source.get_settings().get_property(property, value);
    }
  };
  object_class->finalize = [](GObject* object) {
    delete &get_source(object);
    G_OBJECT_CLASS(mpdgram_src_parent_class)->finalize(object);
  };
  ChannelSettings::install_properties(object_class, "/var/lib/mpdgram/gateway");
  g_object_class_install_property(
      object_class, kPipelineDelayProperty,
      g_param_spec_uint("pipeline-delay", "Pipeline delay",
                        "The time that the latest frame took in the sending pipeline, in ms", 0,
                        G_MAXUINT, 0, G_PARAM_READABLE));
  // Off by default, because a recorder or a perception model expects exact pictures. Turn it on for
  // driving, with mpdgrammark after the decoder. See journal/video-slices.md.
  g_object_class_install_property(
      object_class, kConcealProperty,
      g_param_spec_boolean("conceal", "Conceal",
                           "Replace the lost slices of a sink with send-slices, instead of "
                           "freezing. Such frames have the flag CORRUPTED",
                           FALSE, kSettingFlags));
  override_source_functions(&klass->parent.parent_class);
  klass->parent.create = [](GstPushSrc* element, GstBuffer** buffer) {
    return get_source(element).wait_for_buffer(buffer);
  };

  static GstStaticPadTemplate pad_template =
      GST_STATIC_PAD_TEMPLATE("src", GST_PAD_SRC, GST_PAD_ALWAYS, GST_STATIC_CAPS_ANY);
  gst_element_class_add_static_pad_template(GST_ELEMENT_CLASS(klass), &pad_template);
  gst_element_class_set_static_metadata(
      GST_ELEMENT_CLASS(klass), "mpdgram source", "Source/Network",
      "Receives the frames of an mpdgramsink that are whole, on time and decodable",
      "The mpdgram authors");
}

}  // namespace mpdgram::gstreamer
