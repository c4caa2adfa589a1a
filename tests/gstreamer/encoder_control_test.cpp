// Hardware encoders, modelled by their names, properties and signals.

#include "bindings/gstreamer/encoder_control.h"

#include <gst/video/video.h>
#include <unistd.h>

#include "bindings/gstreamer/encoder_input.h"
#include "gstreamer/gstreamer_test.h"

namespace mpdgram::gstreamer {
namespace {

struct EncoderModel {
  const char* factory_name;
  const char* property_name;
  const char* expected_value;  ///< For 800 kbit/s.
  bool has_keyframe_signal = false;
};

struct ModelledEncoder {
  GstVideoEncoder parent;
  GValue property_value;
  int signal_count;
};

ModelledEncoder& get_model(GObject* object) { return *reinterpret_cast<ModelledEncoder*>(object); }
GValue* get_stored_value(GObject* object) { return &get_model(object).property_value; }
void count_signal(GObject* object) { ++get_model(object).signal_count; }

void initialize_class(gpointer klass, gpointer data) {
  const auto& model = *static_cast<const EncoderModel*>(data);
  auto* const object_class = G_OBJECT_CLASS(klass);
  object_class->set_property = [](GObject* object, guint, const GValue* value, GParamSpec*) {
    g_value_unset(get_stored_value(object));
    g_value_copy(value, g_value_init(get_stored_value(object), G_VALUE_TYPE(value)));
  };
  object_class->get_property = [](GObject* object, guint, GValue* value, GParamSpec*) {
    g_value_copy(get_stored_value(object), value);
  };
  object_class->dispose = [](GObject* object) {
    g_value_unset(get_stored_value(object));
    G_OBJECT_CLASS(g_type_class_peek(GST_TYPE_VIDEO_ENCODER))->dispose(object);
  };
  constexpr auto kFlags = static_cast<GParamFlags>(G_PARAM_READWRITE | G_PARAM_CONSTRUCT);
  g_object_class_install_property(
      object_class, 1,
      g_str_equal(model.property_name, "extra-controls") != FALSE
          ? g_param_spec_boxed(model.property_name, "", "", GST_TYPE_STRUCTURE, kFlags)
          : g_param_spec_uint(model.property_name, "", "", 0, G_MAXUINT, 0, kFlags));
  if (model.has_keyframe_signal) {
    g_signal_new_class_handler("force-IDR", G_TYPE_FROM_CLASS(klass), G_SIGNAL_RUN_LAST,
                               G_CALLBACK(count_signal), nullptr, nullptr, nullptr, G_TYPE_NONE, 0);
  }
  const Owned<GstCaps> caps{gst_caps_new_any()};
  for (const auto& [name, direction] : {std::pair{"sink", GST_PAD_SINK}, {"src", GST_PAD_SRC}}) {
    gst_element_class_add_pad_template(
        GST_ELEMENT_CLASS(klass),
        gst_pad_template_new(name, direction, GST_PAD_ALWAYS, caps.get()));
  }
  gst_element_class_set_static_metadata(GST_ELEMENT_CLASS(klass), "Model", "Encoder", "Model", "-");
}

Owned<GstElement> create_encoder(const EncoderModel& model) {
  const GTypeInfo type_info{.class_size = sizeof(GstVideoEncoderClass),
                            .class_init = initialize_class,
                            .class_data = &model,
                            .instance_size = sizeof(ModelledEncoder)};
  gst_element_register(
      nullptr, model.factory_name, GST_RANK_NONE,
      g_type_register_static(GST_TYPE_VIDEO_ENCODER, model.factory_name, &type_info, GTypeFlags{}));
  return Owned<GstElement>{gst_element_factory_make(model.factory_name, nullptr)};
}

class EncoderControlTest : public GstreamerTest,
                           public testing::WithParamInterface<EncoderModel> {};

TEST_P(EncoderControlTest, UsesTheEncodersPropertyUnitAndSignal) {
  const Owned<GstElement> encoder = create_encoder(GetParam());
  const Owned<GstPad> sink_pad{gst_pad_new("sink", GST_PAD_SINK)};
  gst_pad_link_full(GST_VIDEO_ENCODER_SRC_PAD(encoder.get()), sink_pad.get(),
                    GST_PAD_LINK_CHECK_NOTHING);
  auto control = EncoderControl::find_upstream(sink_pad.get());
  ASSERT_TRUE(control);
  EXPECT_EQ(control->get_bitrate(), 0);

  control->set_bitrate(800'000);
  control->prepare_frame(true);
  control->prepare_frame(false);

  const Owned<gchar> value{gst_value_serialize(get_stored_value(G_OBJECT(encoder.get())))};
  EXPECT_STREQ(value.get(), GetParam().expected_value);
  EXPECT_EQ(control->get_bitrate(), 800'000);
  EXPECT_EQ(get_model(G_OBJECT(encoder.get())).signal_count,
            GetParam().has_keyframe_signal ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(Hardware, EncoderControlTest,
                         testing::Values(EncoderModel{"nvv4l2h264enc", "bitrate", "800000", true},
                                         EncoderModel{
                                             "v4l2h264enc", "extra-controls",
                                             R"("controls\,\ video_bitrate\=\(int\)800000\;")"},
                                         EncoderModel{"vah264enc", "bitrate", "800"},
                                         EncoderModel{"vaapih265enc", "bitrate", "800"},
                                         EncoderModel{"mpph264enc", "bps", "800000"}),
                         [](const auto& parameter) { return parameter.param.factory_name; });

using EncoderInputTest = GstreamerTest;

void send_keyframe_event(GstElement* encoder) {
  gst_pad_send_event(GST_VIDEO_ENCODER_SINK_PAD(encoder),
                     gst_video_event_new_downstream_force_key_unit(0, 0, 0, TRUE, 0));
}

TEST_F(EncoderInputTest, KeyframeSignalMaySendAnEventToTheEncoder) {
  static constexpr EncoderModel kModel{"nvv4l2h265enc", "bitrate", "", true};
  const Owned<GstElement> encoder = create_encoder(kModel);
  g_signal_connect(encoder.get(), "force-IDR", G_CALLBACK(send_keyframe_event), nullptr);
  const Owned<GstPad> sink_pad{gst_pad_new("sink", GST_PAD_SINK)};
  gst_pad_link_full(GST_VIDEO_ENCODER_SRC_PAD(encoder.get()), sink_pad.get(),
                    GST_PAD_LINK_CHECK_NOTHING);
  auto control = EncoderControl::find_upstream(sink_pad.get());
  ASSERT_TRUE(control);
  GstPad* const input_pad = control->get_input_pad();
  const EncoderInput input{*std::move(control)};
  GstSegment segment;
  gst_segment_init(&segment, GST_FORMAT_TIME);
  gst_pad_set_active(input_pad, TRUE);
  gst_pad_send_event(input_pad, gst_event_new_stream_start("camera"));
  gst_pad_send_event(input_pad, gst_event_new_segment(&segment));

  input.request_keyframe();
  alarm(30);  // Ends a deadlock.
  gst_pad_chain(input_pad, gst_buffer_new());
  alarm(0);

  EXPECT_EQ(get_model(G_OBJECT(encoder.get())).signal_count, 1);
}

}  // namespace
}  // namespace mpdgram::gstreamer
