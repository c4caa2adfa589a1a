// mpdgramsrc: the GstPushSrc around a FrameReceiver.

#include <gst/base/gstpushsrc.h>

#include <utility>

#include "bindings/gstreamer/elements.h"
#include "bindings/gstreamer/frame_receiver.h"
#include "bindings/gstreamer/owned_pointer.h"

namespace mpdgram::gstreamer {

/// The C++ part of an element.
class Source {
 public:
  explicit Source(GstBaseSrc* element) : element_(element) {}

  [[nodiscard]] ChannelSettings& get_settings() { return settings_; }

  bool start_receiver() {
    auto client = open_channel_client(GST_ELEMENT(element_), settings_);
    if (client) {
      descriptor_.fd = receiver_.emplace(std::move(client), settings_).get_descriptor();
      gst_poll_add_fd(poll_.get(), &descriptor_);
      gst_poll_fd_ctl_read(poll_.get(), &descriptor_, TRUE);
    }
    return receiver_.has_value();
  }

  void stop_receiver() {
    gst_poll_remove_fd(poll_.get(), &descriptor_);
    receiver_.reset();
    caps_.clear();
    has_warned_ = false;
  }

  void set_flushing(bool is_flushing) { gst_poll_set_flushing(poll_.get(), is_flushing); }

  GstFlowReturn wait_for_buffer(GstBuffer** buffer) {
    while (gst_poll_wait(poll_.get(), GST_CLOCK_TIME_NONE) >= 0 || errno != EBUSY) {
      if (const auto frame = receiver_->receive_frame()) {
        if (!update_caps(frame->message.caps)) {
          return GST_FLOW_NOT_NEGOTIATED;
        }
        *buffer = make_buffer(*frame);
        return GST_FLOW_OK;
      }
      if (receiver_->has_unrecognized_datagram() && !std::exchange(has_warned_, true)) {
        GST_ELEMENT_WARNING(
            element_, STREAM, WRONG_TYPE,
            ("Channel %d carries datagrams that mpdgramsink did not send.", settings_.channel),
            (nullptr));
      }
    }
    return GST_FLOW_FLUSHING;
  }

 private:
  bool update_caps(std::string_view text) {
    if (text.empty() || text == caps_) {
      return true;
    }
    caps_ = text;
    const Owned<GstCaps> caps{gst_caps_from_string(caps_.c_str())};
    return caps && gst_caps_is_fixed(caps.get()) && gst_base_src_set_caps(element_, caps.get());
  }

  [[nodiscard]] GstBuffer* make_buffer(const ReceivedFrame& frame) const {
    const Payload bytes = frame.message.frame;
    GstBuffer* const buffer =
        bytes.empty() ? gst_buffer_new() : gst_buffer_new_memdup(bytes.data(), bytes.size());
    if (frame.message.type == MessageType::delta_frame) {
      GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT);
    }
    if (frame.is_discontinuous) {
      GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_DISCONT);
    }
    const Duration capture_time =
        std::chrono::system_clock::now().time_since_epoch() - frame.age_bound;
    gst_buffer_add_reference_timestamp_meta(buffer, unix_time_caps_.get(), capture_time.count(),
                                            GST_CLOCK_TIME_NONE);
    return buffer;
  }

  GstBaseSrc* element_;
  ChannelSettings settings_;
  Owned<GstCaps> unix_time_caps_{gst_caps_new_empty_simple("timestamp/x-unix")};
  Owned<GstPoll> poll_{gst_poll_new(TRUE)};
  GstPollFD descriptor_ = GST_POLL_FD_INIT;
  std::optional<FrameReceiver> receiver_;
  std::string caps_;
  bool has_warned_ = false;
};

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
  source_class->negotiate = nullptr;  // The caps come with each keyframe.
}

}  // namespace

void mpdgram_src_init(MpdgramSrc* self) {
  GstBaseSrc* const element = &self->parent.parent;
  self->source = new Source{element};
  gst_base_src_set_live(element, TRUE);
  gst_base_src_set_format(element, GST_FORMAT_TIME);
  gst_base_src_set_do_timestamp(element, TRUE);  // A display shows each frame when it arrives.
}

void mpdgram_src_class_init(MpdgramSrcClass* klass) {
  GObjectClass* const object_class = G_OBJECT_CLASS(klass);
  object_class->set_property = [](GObject* object, guint property, const GValue* value,
                                  GParamSpec*) {
    get_source(object).get_settings().set_property(property, value);
  };
  object_class->get_property = [](GObject* object, guint property, GValue* value, GParamSpec*) {
    get_source(object).get_settings().get_property(property, value);
  };
  object_class->finalize = [](GObject* object) {
    delete &get_source(object);
    G_OBJECT_CLASS(mpdgram_src_parent_class)->finalize(object);
  };
  ChannelSettings::install_properties(object_class, "/var/lib/mpdgram/gateway");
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
