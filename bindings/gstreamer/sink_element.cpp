// mpdgramsink: the GstBaseSink and the properties around a Sink.

#include <array>
#include <functional>

#include "bindings/gstreamer/elements.h"
#include "bindings/gstreamer/sink.h"
#include "bindings/gstreamer/stream_caps.h"

namespace mpdgram::gstreamer {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kBitsPerKilobit = 1000;

enum SinkProperty : guint {
  priority_property = ChannelSettings::next_property,
  lifetime_property,
  only_when_watched_property,
  send_slices_property,
  min_keyframe_interval_property,
  min_bitrate_property,
  max_bitrate_property,
  target_bitrate_property,
  pipeline_delay_property,
};

}  // namespace

/// The C++ part of an element.
struct SinkState {
  void set_property(guint property, const GValue* value) {
    switch (property) {
      case priority_property:
        settings.priority = static_cast<Priority>(g_value_get_enum(value));
        break;
      case lifetime_property:
        settings.lifetime = milliseconds{g_value_get_uint(value)};
        break;
      case only_when_watched_property:
        settings.sends_only_when_watched = g_value_get_boolean(value) != FALSE;
        break;
      case send_slices_property:
        settings.sends_slices = g_value_get_boolean(value) != FALSE;
        break;
      case min_keyframe_interval_property:
        settings.min_keyframe_interval = milliseconds{g_value_get_uint(value)};
        break;
      case min_bitrate_property:
        settings.min_bitrate = g_value_get_uint(value) * kBitsPerKilobit;
        break;
      case max_bitrate_property:
        settings.max_bitrate = g_value_get_uint(value) * kBitsPerKilobit;
        break;
      default:
        settings.set_property(property, value);
    }
  }

  void get_property(guint property, GValue* value) const {
    switch (property) {
      case priority_property:
        return g_value_set_enum(value, static_cast<gint>(settings.priority));
      case lifetime_property:
        return g_value_set_uint(value, settings.lifetime / milliseconds{1});
      case only_when_watched_property:
        return g_value_set_boolean(value, static_cast<gboolean>(settings.sends_only_when_watched));
      case send_slices_property:
        return g_value_set_boolean(value, static_cast<gboolean>(settings.sends_slices));
      case min_keyframe_interval_property:
        return g_value_set_uint(value, settings.min_keyframe_interval / milliseconds{1});
      case min_bitrate_property:
        return g_value_set_uint(value, settings.min_bitrate / kBitsPerKilobit);
      case max_bitrate_property:
        return g_value_set_uint(value, settings.max_bitrate / kBitsPerKilobit);
      case target_bitrate_property:
        return g_value_set_uint(value, status.target_bitrate / kBitsPerKilobit);
      case pipeline_delay_property:
        return g_value_set_uint(value, status.pipeline_delay.load() / milliseconds{1});
      default:
        return settings.get_property(property, value);
    }
  }

  SinkSettings settings;
  SinkStatus status;
  std::optional<Sink> sink;  ///< From the state PAUSED.
};

struct MpdgramSink {
  GstBaseSink parent;
  SinkState* state;
};

struct MpdgramSinkClass {
  GstBaseSinkClass parent;
};

// NOLINTNEXTLINE: the names and casts are GObject's.
G_DEFINE_TYPE(MpdgramSink, mpdgram_sink, GST_TYPE_BASE_SINK)

namespace {

SinkState& get_state(gpointer element) { return *static_cast<MpdgramSink*>(element)->state; }

void install_sink_properties(GObjectClass* object_class) {
  static constexpr std::array<GEnumValue, kPriorityCount + 1> kPriorities{
      {{0, "Served first", "high"}, {1, "Served second", "normal"}, {2, "Served last", "low"}}};
  const auto install = std::bind_front(g_object_class_install_property, object_class);
  ChannelSettings::install_properties(object_class, "/var/lib/mpdgram/robot");
  install(priority_property,
          g_param_spec_enum("priority", "Priority", "The priority of the frames",
                            g_enum_register_static("MpdgramPriority", kPriorities.data()),
                            static_cast<gint>(Priority::low), kSettingFlags));
  install(lifetime_property,
          g_param_spec_uint("lifetime", "Lifetime",
                            "The time for a frame's transport, after the pipeline's delay, in ms",
                            kMinLifetime / milliseconds{1}, kMaxLifetime / milliseconds{1},
                            kDefaultLifetime / milliseconds{1}, kSettingFlags));
  // Off by default, because a stream that nobody reads is also the only test of the camera and
  // keeps the bit rate up for a takeover. Turn it on to save the stream's cellular data.
  // See journal/video-plugin.md.
  install(only_when_watched_property,
          g_param_spec_boolean("only-when-watched", "Only when watched",
                               "Send nothing while no program at the far end reads the channel",
                               FALSE, kSettingFlags));
  // Off by default, because viewers before 0.5.0 cannot read the parts, and slices cost about 7% of
  // the bit rate. Turn it on for driving: with the source's `conceal`, a lost packet freezes
  // nothing. See journal/video-slices.md.
  install(send_slices_property,
          g_param_spec_boolean("send-slices", "Send slices",
                               "Send each slice of an H.264 frame in a packet of its own, so that "
                               "a source can conceal its loss",
                               FALSE, kSettingFlags));
  install(min_keyframe_interval_property,
          g_param_spec_uint("min-keyframe-interval", "Minimum keyframe interval",
                            "The minimum time between keyframe requests to the encoder, in ms", 1,
                            G_MAXUINT, 100, kSettingFlags));
  install(min_bitrate_property,
          g_param_spec_uint("min-bitrate", "Minimum bit rate", "The lowest bit rate, in kbit/s", 1,
                            G_MAXUINT, 100, kSettingFlags));
  install(max_bitrate_property,
          g_param_spec_uint("max-bitrate", "Maximum bit rate",
                            "The highest bit rate, in kbit/s (0 = the encoder's setting)", 0,
                            G_MAXUINT, 0, kSettingFlags));
  install(target_bitrate_property,
          g_param_spec_uint("target-bitrate", "Target bit rate",
                            "The bit rate that the encoder should have now, in kbit/s", 0,
                            G_MAXUINT, 0, G_PARAM_READABLE));
  install(pipeline_delay_property,
          g_param_spec_uint("pipeline-delay", "Pipeline delay",
                            "The usual time from a frame's timestamp to the sink, in ms", 0,
                            G_MAXUINT, 0, G_PARAM_READABLE));
}

// GstBaseSink calls `start` before READY, in which the properties may still change.
GstStateChangeReturn change_sink_state(GstElement* element, GstStateChange transition) {
  SinkState& state = get_state(element);
  if (transition == GST_STATE_CHANGE_READY_TO_PAUSED) {
    auto client = open_channel_client(element, state.settings);
    if (!client) {
      return GST_STATE_CHANGE_FAILURE;
    }
    state.sink.emplace(GST_BASE_SINK(element), std::move(client), state.settings, state.status);
    if (!check_result(element, state.sink->start_feedback())) {
      state.sink.reset();
      return GST_STATE_CHANGE_FAILURE;
    }
  }
  const GstStateChangeReturn result =
      GST_ELEMENT_CLASS(mpdgram_sink_parent_class)->change_state(element, transition);
  if (GST_STATE_TRANSITION_NEXT(transition) <= GST_STATE_READY) {
    state.sink.reset();
  }
  return result;
}

// GstBaseSink would add the pipeline's latency, which is that of other sinks, to each wait.
gboolean send_sink_event(GstElement* element, GstEvent* event) {
  return GST_EVENT_TYPE(event) == GST_EVENT_LATENCY
             ? gst_pad_push_event(GST_BASE_SINK_PAD(element), event)
             : GST_ELEMENT_CLASS(mpdgram_sink_parent_class)->send_event(element, event);
}

void override_sink_functions(GstBaseSinkClass* sink_class) {
  sink_class->get_caps = [](GstBaseSink*, GstCaps* filter) {
    return restrict_to_whole_frames(filter).release();
  };
  sink_class->set_caps = [](GstBaseSink* element, GstCaps* caps) -> gboolean {
    get_state(element).sink->set_caps(caps);
    return TRUE;
  };
  sink_class->render = [](GstBaseSink* element, GstBuffer* buffer) {
    return get_state(element).sink->send_buffer(buffer);
  };
  sink_class->event = [](GstBaseSink* element, GstEvent* event) {
    if (GST_EVENT_TYPE(event) == GST_EVENT_EOS) {
      get_state(element).sink->handle_end_of_stream();
    } else if (GST_EVENT_TYPE(event) == GST_EVENT_STREAM_START) {
      get_state(element).sink->handle_stream_start();
    } else if (GST_EVENT_TYPE(event) == GST_EVENT_FLUSH_STOP) {
      get_state(element).sink->handle_flush();
    }
    return GST_BASE_SINK_CLASS(mpdgram_sink_parent_class)->event(element, event);
  };
  // A frame of a file waits for its time. A live one never waits.
  sink_class->get_times = [](GstBaseSink* element, GstBuffer* buffer, GstClockTime* start,
                             GstClockTime* end) {
    if (get_buffer_age(element, buffer) < Duration::zero() && !is_upstream_live(element)) {
      GST_BASE_SINK_CLASS(mpdgram_sink_parent_class)->get_times(element, buffer, start, end);
    }
  };
}

}  // namespace

void mpdgram_sink_init(MpdgramSink* self) {
  self->state = new SinkState;
  // After a seek, the frames before the segment are the references of the first ones in it.
  gst_base_sink_set_drop_out_of_segment(&self->parent, FALSE);
  gst_base_sink_set_processing_deadline(&self->parent, 0);
}

void mpdgram_sink_class_init(MpdgramSinkClass* klass) {
  GObjectClass* const object_class = G_OBJECT_CLASS(klass);
  object_class->set_property = [](GObject* object, guint property, const GValue* value,
                                  GParamSpec*) { get_state(object).set_property(property, value); };
  object_class->get_property = [](GObject* object, guint property, GValue* value, GParamSpec*) {
    get_state(object).get_property(property, value);
  };
  object_class->finalize = [](GObject* object) {
    delete &get_state(object);
    G_OBJECT_CLASS(mpdgram_sink_parent_class)->finalize(object);
  };
  install_sink_properties(object_class);
  override_sink_functions(&klass->parent);
  GST_ELEMENT_CLASS(klass)->change_state = change_sink_state;
  GST_ELEMENT_CLASS(klass)->send_event = send_sink_event;

  static GstStaticPadTemplate pad_template =
      GST_STATIC_PAD_TEMPLATE("sink", GST_PAD_SINK, GST_PAD_ALWAYS, GST_STATIC_CAPS_ANY);
  gst_element_class_add_static_pad_template(GST_ELEMENT_CLASS(klass), &pad_template);
  gst_element_class_set_static_metadata(
      GST_ELEMENT_CLASS(klass), "mpdgram sink", "Sink/Network",
      "Sends each frame as one message, and controls the encoder's bit rate and keyframes",
      "The mpdgram authors");
}

}  // namespace mpdgram::gstreamer
