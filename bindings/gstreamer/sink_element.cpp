// mpdgramsink: the GstBaseSink around a FrameSender.

#include <gst/base/gstbasesink.h>
#include <gst/video/video.h>

#include <array>
#include <atomic>

#include "bindings/gstreamer/elements.h"
#include "bindings/gstreamer/encoder_control.h"
#include "bindings/gstreamer/frame_sender.h"

namespace mpdgram::gstreamer {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kBitsPerKilobit = 1000;
/// The number of consecutive refused frames that causes a warning.
constexpr int kRefusalWarningCount = 60;

enum SinkProperty : guint {
  priority_property = ChannelSettings::next_property,
  lifetime_property,
  min_keyframe_interval_property,
  min_bitrate_property,
  max_bitrate_property,
  target_bitrate_property,
};

const char* get_remedy(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::expired:
    case RefusalReason::paths_too_slow:
      return "Lower the encoder's latency (x264enc tune=zerolatency), or raise `lifetime`.";
    case RefusalReason::too_large:
    case RefusalReason::would_block:
      return "Limit the size of a keyframe (x264enc vbv-buf-capacity=100), or lower `min-bitrate`.";
    default:
      return "`mpdgram status` shows the state of the daemon.";
  }
}

/// Returns the time since the presentation timestamp of `buffer`, which is negative before it.
Duration get_buffer_age(GstBaseSink* sink, GstBuffer* buffer) {
  const GstClockTime now = gst_element_get_current_running_time(GST_ELEMENT(sink));
  const GstClockTime capture_time =
      sink->segment.format == GST_FORMAT_TIME
          ? gst_segment_to_running_time(&sink->segment, GST_FORMAT_TIME, GST_BUFFER_PTS(buffer))
          : GST_CLOCK_TIME_NONE;
  const bool is_known = GST_CLOCK_TIME_IS_VALID(now) && GST_CLOCK_TIME_IS_VALID(capture_time);
  return Duration{is_known ? GST_CLOCK_DIFF(capture_time, now) : 0};
}

}  // namespace

/// The C++ part of an element.
class Sink {
 public:
  explicit Sink(GstBaseSink* element) : element_(element) {}

  void set_property(guint property, const GValue* value) {
    switch (property) {
      case priority_property:
        settings_.priority = static_cast<Priority>(g_value_get_enum(value));
        break;
      case lifetime_property:
        settings_.lifetime = milliseconds{g_value_get_uint(value)};
        break;
      case min_keyframe_interval_property:
        settings_.min_keyframe_interval = milliseconds{g_value_get_uint(value)};
        break;
      case min_bitrate_property:
        min_bitrate_ = g_value_get_uint(value) * kBitsPerKilobit;
        break;
      case max_bitrate_property:
        max_bitrate_ = g_value_get_uint(value) * kBitsPerKilobit;
        break;
      default:
        settings_.set_property(property, value);
    }
  }

  void get_property(guint property, GValue* value) const {
    switch (property) {
      case priority_property:
        return g_value_set_enum(value, static_cast<gint>(settings_.priority));
      case lifetime_property:
        return g_value_set_uint(value, settings_.lifetime / milliseconds{1});
      case min_keyframe_interval_property:
        return g_value_set_uint(value, settings_.min_keyframe_interval / milliseconds{1});
      case min_bitrate_property:
        return g_value_set_uint(value, min_bitrate_ / kBitsPerKilobit);
      case max_bitrate_property:
        return g_value_set_uint(value, max_bitrate_ / kBitsPerKilobit);
      case target_bitrate_property:
        return g_value_set_uint(value, target_bitrate_ / kBitsPerKilobit);
      default:
        return settings_.get_property(property, value);
    }
  }

  bool start_sender() {
    auto client = open_channel_client(GST_ELEMENT(element_), settings_);
    if (client) {
      sender_.emplace(std::move(client), settings_,
                      EncoderCallbacks{std::bind_front(&Sink::request_keyframe, this),
                                       std::bind_front(&Sink::set_bitrate, this)});
    }
    return sender_.has_value();
  }

  void stop_sender() {
    sender_.reset();
    if (encoder_) {
      encoder_->set_bitrate(configured_bitrate_);  // The next start reads it again.
    }
    encoder_.reset();
    caps_.clear();
    refusal_count_ = 0;
  }

  void set_caps(const GstCaps* caps) {
    if (caps_.empty()) {
      start_rate_control();  // The first caps show that the pipeline is linked.
    }
    caps_ = Owned<gchar>{gst_caps_to_string(caps)}.get();
  }

  GstFlowReturn send_buffer(GstBuffer* buffer) {
    GstMapInfo map;
    if (gst_buffer_map(buffer, &map, GST_MAP_READ) == FALSE) {
      GST_ELEMENT_ERROR(element_, RESOURCE, READ, ("Cannot map a buffer."), (nullptr));
      return GST_FLOW_ERROR;
    }
    const bool is_delta = GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT);
    const auto refusal_reason =
        sender_->send_frame({.type = is_delta ? MessageType::delta_frame : MessageType::keyframe,
                             .caps = is_delta ? std::string_view{} : caps_,
                             .frame = std::as_bytes(std::span{map.data, map.size})},
                            std::max(get_buffer_age(element_, buffer), Duration::zero()));
    gst_buffer_unmap(buffer, &map);
    if (!refusal_reason) {
      refusal_count_ = 0;
    } else if (++refusal_count_ == kRefusalWarningCount) {
      GST_ELEMENT_WARNING(
          element_, RESOURCE, WRITE,
          ("%d consecutive frames were refused, the last as %s. %s", kRefusalWarningCount,
           std::string{to_string(*refusal_reason)}.c_str(), get_remedy(*refusal_reason)),
          (nullptr));
    }
    return GST_FLOW_OK;
  }

 private:
  void start_rate_control() {
    encoder_ = EncoderControl::find_upstream(element_->sinkpad);
    configured_bitrate_ = encoder_ ? encoder_->get_bitrate() : 0;
    if (const std::uint64_t limit = max_bitrate_ > 0 ? max_bitrate_ : configured_bitrate_) {
      sender_->start_rate_control({min_bitrate_, limit});
    }
  }

  void request_keyframe() const {
    GST_DEBUG_OBJECT(element_, "requesting a keyframe");
    gst_pad_push_event(element_->sinkpad,
                       gst_video_event_new_upstream_force_key_unit(GST_CLOCK_TIME_NONE, TRUE, 0));
  }

  void set_bitrate(std::uint64_t bitrate) {
    GST_DEBUG_OBJECT(element_, "setting the bit rate to %" G_GUINT64_FORMAT, bitrate);
    if (encoder_) {
      encoder_->set_bitrate(bitrate);
    }
    target_bitrate_ = bitrate;
    g_object_notify(G_OBJECT(element_), "target-bitrate");
  }

  GstBaseSink* element_;
  SenderSettings settings_;
  // In bits per second.
  std::uint64_t min_bitrate_ = 0;
  std::uint64_t max_bitrate_ = 0;
  std::uint64_t configured_bitrate_ = 0;  ///< The encoder's own setting.
  std::atomic<std::uint64_t> target_bitrate_ = 0;
  std::string caps_;
  std::uint64_t refusal_count_ = 0;
  std::optional<EncoderControl> encoder_;
  std::optional<FrameSender> sender_;
};

struct MpdgramSink {
  GstBaseSink parent;
  Sink* sink;
};

struct MpdgramSinkClass {
  GstBaseSinkClass parent;
};

// NOLINTNEXTLINE: the names and casts are GObject's.
G_DEFINE_TYPE(MpdgramSink, mpdgram_sink, GST_TYPE_BASE_SINK)

namespace {

Sink& get_sink(gpointer element) { return *static_cast<MpdgramSink*>(element)->sink; }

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
                            "A frame is never delivered later than this after its capture, in ms",
                            kMinLifetime / milliseconds{1}, kMaxLifetime / milliseconds{1},
                            kDefaultLifetime / milliseconds{1}, kSettingFlags));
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
}

void override_sink_functions(GstBaseSinkClass* sink_class) {
  sink_class->start = [](GstBaseSink* element) -> gboolean {
    return get_sink(element).start_sender();
  };
  sink_class->stop = [](GstBaseSink* element) -> gboolean {
    get_sink(element).stop_sender();
    return TRUE;
  };
  sink_class->set_caps = [](GstBaseSink* element, GstCaps* caps) -> gboolean {
    get_sink(element).set_caps(caps);
    return TRUE;
  };
  sink_class->render = [](GstBaseSink* element, GstBuffer* buffer) {
    return get_sink(element).send_buffer(buffer);
  };
  // A frame of a file waits for its time. A live one must not wait for the pipeline's latency.
  sink_class->get_times = [](GstBaseSink* element, GstBuffer* buffer, GstClockTime* start,
                             GstClockTime* end) {
    if (get_buffer_age(element, buffer) < Duration::zero()) {
      GST_BASE_SINK_CLASS(mpdgram_sink_parent_class)->get_times(element, buffer, start, end);
    }
  };
}

}  // namespace

void mpdgram_sink_init(MpdgramSink* self) {
  self->sink = new Sink{&self->parent};
  gst_base_sink_set_processing_deadline(&self->parent, 0);
}

void mpdgram_sink_class_init(MpdgramSinkClass* klass) {
  GObjectClass* const object_class = G_OBJECT_CLASS(klass);
  object_class->set_property = [](GObject* object, guint property, const GValue* value,
                                  GParamSpec*) { get_sink(object).set_property(property, value); };
  object_class->get_property = [](GObject* object, guint property, GValue* value, GParamSpec*) {
    get_sink(object).get_property(property, value);
  };
  object_class->finalize = [](GObject* object) {
    delete &get_sink(object);
    G_OBJECT_CLASS(mpdgram_sink_parent_class)->finalize(object);
  };
  install_sink_properties(object_class);
  override_sink_functions(&klass->parent);

  static GstStaticPadTemplate pad_template =
      GST_STATIC_PAD_TEMPLATE("sink", GST_PAD_SINK, GST_PAD_ALWAYS, GST_STATIC_CAPS_ANY);
  gst_element_class_add_static_pad_template(GST_ELEMENT_CLASS(klass), &pad_template);
  gst_element_class_set_static_metadata(
      GST_ELEMENT_CLASS(klass), "mpdgram sink", "Sink/Network",
      "Sends each frame as one message, and controls the encoder's bit rate and keyframes",
      "The mpdgram authors");
}

}  // namespace mpdgram::gstreamer
