#include "bindings/gstreamer/picture_analysis.h"

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavutil/motion_vector.h>
}

#include <algorithm>
#include <memory>

namespace mpdgram::gstreamer {
namespace {

constexpr int kMacroblockWidth = 16;

struct LibavReleaser {
  void operator()(AVCodecContext* context) const { avcodec_free_context(&context); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
};
template <typename Object>
using LibavPointer = std::unique_ptr<Object, LibavReleaser>;

/// Returns the picture of the last of `inputs`, or null. With `exports_motion`, it has the motion
/// vectors, and its samples mean nothing.
LibavPointer<AVFrame> decode_picture(std::initializer_list<Payload> inputs, PictureSize size,
                                     bool exports_motion) {
  const LibavPointer<AVCodecContext> context{
      avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264))};
  context->thread_count = 1;
  context->apply_cropping = 0;
  context->log_level_offset = AV_LOG_TRACE;  // Missing slices and references are expected.
  context->flags2 |= AV_CODEC_FLAG2_SHOW_ALL;
  // The decoder pads each row.
  context->max_pixels = 4 * kMacroblockWidth * kMacroblockWidth * size.count_macroblocks();
  if (exports_motion) {
    context->export_side_data |= AV_CODEC_EXPORT_DATA_MVS;
    context->error_concealment = 0;
    context->skip_loop_filter = AVDISCARD_ALL;
  }
  if (avcodec_open2(context.get(), nullptr, nullptr) != 0) {
    return nullptr;
  }
  LibavPointer<AVFrame> picture;
  const auto decode_packet = [&](const AVPacket* packet) {
    avcodec_send_packet(context.get(), packet);
    for (LibavPointer<AVFrame> frame{av_frame_alloc()};
         avcodec_receive_frame(context.get(), frame.get()) == 0; frame.reset(av_frame_alloc())) {
      if (frame->pts == std::ssize(inputs)) {
        picture = std::move(frame);
      }
    }
  };
  for (std::int64_t number = 0; const Payload input : inputs) {
    const LibavPointer<AVPacket> packet{av_packet_alloc()};
    if (av_new_packet(packet.get(), static_cast<int>(input.size())) == 0) {
      std::ranges::copy(input, reinterpret_cast<std::byte*>(packet->data));
      packet->pts = ++number;
      decode_packet(packet.get());
    }
  }
  decode_packet(nullptr);
  const bool is_expected =
      picture && picture->width == kMacroblockWidth * size.column_count &&
      picture->height == kMacroblockWidth * size.row_count &&
      (picture->format == AV_PIX_FMT_YUV420P || picture->format == AV_PIX_FMT_YUVJ420P);
  return is_expected ? std::move(picture) : nullptr;
}

}  // namespace

MotionField read_motion(Payload keyframe_start, Payload picture, PictureSize size) {
  const auto frame = decode_picture({keyframe_start, picture}, size, true);
  if (!frame) {
    return {};
  }
  MotionField field(size.count_macroblocks());
  const AVFrameSideData* const data =
      av_frame_get_side_data(frame.get(), AV_FRAME_DATA_MOTION_VECTORS);
  if (data == nullptr) {
    return field;
  }
  for (const AVMotionVector& block : std::span{reinterpret_cast<const AVMotionVector*>(data->data),
                                               data->size / sizeof(AVMotionVector)}) {
    auto& sum = field.at(block.dst_y / kMacroblockWidth * size.column_count +
                         block.dst_x / kMacroblockWidth);
    const MotionVector previous = sum.value_or(MotionVector{});
    sum = {previous[0] + block.motion_x * block.w * block.h,
           previous[1] + block.motion_y * block.w * block.h};
  }
  for (auto& sum : field) {
    if (sum) {
      constexpr int kArea = kMacroblockWidth * kMacroblockWidth;
      sum = {(*sum)[0] / kArea, (*sum)[1] / kArea};
    }
  }
  return field;
}

std::vector<MacroblockSamples> read_samples(Payload parameter_sets, Payload picture,
                                            PictureSize size) {
  std::vector<std::byte> input{parameter_sets.begin(), parameter_sets.end()};
  input.insert(input.end(), picture.begin(), picture.end());
  const auto frame = decode_picture({input}, size, false);
  std::vector<MacroblockSamples> macroblocks(frame ? size.count_macroblocks() : 0);
  for (int index = 0; index < std::ssize(macroblocks); ++index) {
    auto* output = macroblocks[index].begin();
    for (const int plane : {0, 1, 2}) {
      const std::ptrdiff_t width = plane == 0 ? kMacroblockWidth : kMacroblockWidth / 2;
      for (int row = 0; row < width; ++row) {
        output =
            std::copy_n(frame->data[plane] +
                            (index / size.column_count * width + row) * frame->linesize[plane] +
                            index % size.column_count * width,
                        width, output);
      }
    }
  }
  return macroblocks;
}

}  // namespace mpdgram::gstreamer
