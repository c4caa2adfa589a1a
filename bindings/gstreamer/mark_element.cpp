// mpdgrammark: draws a border around each decoded picture that mpdgramsrc has concealed.

#include <gst/video/gstvideofilter.h>

#include <algorithm>
#include <array>

#include "bindings/gstreamer/elements.h"

namespace mpdgram::gstreamer {

struct MpdgramMark {
  GstVideoFilter parent;
};

struct MpdgramMarkClass {
  GstVideoFilterClass parent;
};

// NOLINTNEXTLINE: the names and casts are GObject's.
G_DEFINE_TYPE(MpdgramMark, mpdgram_mark, GST_TYPE_VIDEO_FILTER)

namespace {

constexpr const char* kConcealedMetaName = "MpdgramConcealedMeta";
/// Luma and the two chroma components.
constexpr std::array<guint8, 3> kAmber{178, 36, 170};
constexpr int kBordersPerHeight = 30;

void draw_border(GstVideoFrame* frame) {
  const int luma_thickness = 2 * (GST_VIDEO_FRAME_HEIGHT(frame) / kBordersPerHeight / 2 + 1);
  for (int component = 0; component < std::ssize(kAmber); ++component) {
    const int width = GST_VIDEO_FRAME_COMP_WIDTH(frame, component);
    const int height = GST_VIDEO_FRAME_COMP_HEIGHT(frame, component);
    const int row_count = luma_thickness >> frame->info.finfo->h_sub[component];
    const int column_count = luma_thickness >> frame->info.finfo->w_sub[component];
    const guint depth = GST_VIDEO_FRAME_COMP_DEPTH(frame, component);
    const unsigned number = kAmber.at(component)
                            << (depth - 8 + frame->info.finfo->shift[component]);
    const std::array value{static_cast<guint8>(number), static_cast<guint8>(number >> 8U)};
    for (int row = 0; row < height; ++row) {
      guint8* const samples = GST_VIDEO_FRAME_COMP_DATA(frame, component) +
                              std::ptrdiff_t{row} * GST_VIDEO_FRAME_COMP_STRIDE(frame, component);
      const bool is_edge_row = std::min(row, height - 1 - row) < row_count;
      for (int column = 0; column < width; ++column) {
        if (is_edge_row || std::min(column, width - 1 - column) < column_count) {
          std::copy_n(
              value.begin(), (depth + 7) / 8,
              samples + std::ptrdiff_t{column} * GST_VIDEO_FRAME_COMP_PSTRIDE(frame, component));
        }
      }
    }
  }
}

}  // namespace

void register_concealed_meta() {
  // A decoder copies a meta without tags to the picture of its buffer, but none of its flags.
  static std::array<const gchar*, 1> tags{};
  gst_meta_register_custom(kConcealedMetaName, tags.data(), nullptr, nullptr, nullptr);
}

void mark_as_concealed(GstBuffer* buffer) {
  GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_CORRUPTED);
  gst_buffer_add_custom_meta(buffer, kConcealedMetaName);
}

void mpdgram_mark_init(MpdgramMark* /*self*/) {}

void mpdgram_mark_class_init(MpdgramMarkClass* klass) {
  GstBaseTransformClass& transform_class = klass->parent.parent_class;
  // An exact picture is not copied, although its decoder still refers to it.
  transform_class.transform_ip_on_passthrough = FALSE;
  transform_class.before_transform = [](GstBaseTransform* element, GstBuffer* buffer) {
    const bool is_concealed = gst_buffer_get_custom_meta(buffer, kConcealedMetaName) != nullptr ||
                              GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_CORRUPTED);
    gst_base_transform_set_passthrough(element, static_cast<gboolean>(!is_concealed));
  };
  // Drawing into the decoder's memory would change the reference of later pictures.
  transform_class.prepare_output_buffer = [](GstBaseTransform* element, GstBuffer* input,
                                             GstBuffer** output) {
    *output =
        gst_base_transform_is_passthrough(element) != FALSE ? input : gst_buffer_copy_deep(input);
    return *output != nullptr ? GST_FLOW_OK : GST_FLOW_ERROR;
  };
  klass->parent.transform_frame_ip = [](GstVideoFilter* /*filter*/, GstVideoFrame* frame) {
    GST_BUFFER_FLAG_SET(frame->buffer, GST_BUFFER_FLAG_CORRUPTED);
    draw_border(frame);
    return GST_FLOW_OK;
  };
  GstCaps* const caps = gst_caps_from_string(GST_VIDEO_CAPS_MAKE(
      "{ I420, YV12, NV12, NV21, Y42B, Y444, I420_10LE, I422_10LE, Y444_10LE, P010_10LE }"));
  for (const auto& [name, direction] : {std::pair{"sink", GST_PAD_SINK}, {"src", GST_PAD_SRC}}) {
    gst_element_class_add_pad_template(GST_ELEMENT_CLASS(klass),
                                       gst_pad_template_new(name, direction, GST_PAD_ALWAYS, caps));
  }
  gst_caps_unref(caps);
  gst_element_class_set_static_metadata(
      GST_ELEMENT_CLASS(klass), "mpdgram mark", "Filter/Effect/Video",
      "Draws an amber border around each picture that mpdgramsrc has concealed",
      "The mpdgram authors");
}

}  // namespace mpdgram::gstreamer
