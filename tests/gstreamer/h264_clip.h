#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
}

#include <gtest/gtest.h>

#include <cmath>
#include <memory>
#include <string>
#include <vector>

#include "mpdgram/datagram.h"

namespace mpdgram::gstreamer {

using Bytes = std::vector<std::byte>;

inline constexpr int kClipWidth = 320;
inline constexpr int kClipHeight = 192;
inline constexpr const char* kClipCaps = "video/x-h264, stream-format=(string)byte-stream";

/// A libavcodec encoder or decoder with one thread.
struct Codec {
  explicit Codec(const AVCodec* codec) : context(avcodec_alloc_context3(codec)) {
    av_log_set_level(AV_LOG_ERROR);
    context->thread_count = 1;
  }
  Codec(const Codec&) = delete;
  Codec& operator=(const Codec&) = delete;
  ~Codec() {
    avcodec_free_context(&context);
    av_frame_free(&frame);
    av_packet_free(&packet);
  }

  AVCodecContext* context;
  AVFrame* frame = av_frame_alloc();
  AVPacket* packet = av_packet_alloc();
};

/// Encodes a texture that moves by (3, 1) pixels per frame, in nine slices.
inline std::vector<Bytes> encode_clip(int frame_count, std::string x264_options = "cabac=1") {
  Codec encoder{avcodec_find_encoder_by_name("libx264")};
  encoder.context->width = encoder.frame->width = kClipWidth;
  encoder.context->height = encoder.frame->height = kClipHeight;
  encoder.frame->format = encoder.context->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder.context->time_base = {1, 30};
  AVDictionary* options = nullptr;
  av_dict_set(&options, "preset", "veryfast", 0);
  av_dict_set(&options, "tune", "zerolatency", 0);
  av_dict_set(&options, "x264-params",
              x264_options.append(":qp=12:slice-max-mbs=27:scenecut=0").c_str(), 0);
  EXPECT_EQ(avcodec_open2(encoder.context, nullptr, &options), 0);
  av_dict_free(&options);
  av_frame_get_buffer(encoder.frame, 0);
  std::vector<Bytes> frames;
  for (int index = 0; index < frame_count; ++index) {
    for (const int plane : {0, 1, 2}) {
      const int scale = plane == 0 ? 1 : 2;
      for (int row = 0; row < kClipHeight / scale; ++row) {
        for (int column = 0; column < kClipWidth / scale; ++column) {
          const double x = column * scale + 3 * index;
          const double y = row * scale + index;
          // The last term is noise, which keeps each slice above half a packet.
          encoder.frame->data[plane][row * encoder.frame->linesize[plane] + column] =
              static_cast<std::uint8_t>(
                  128 + 45 * std::sin(x / 5 + std::sin(y / 9)) + 45 * std::sin(y / 7 + x / 23) +
                  3 * std::sin(1e3 * column * column + 1e2 * row * row * (index + 1)));
        }
      }
    }
    encoder.frame->pts = index;
    avcodec_send_frame(encoder.context, encoder.frame);
    EXPECT_EQ(avcodec_receive_packet(encoder.context, encoder.packet), 0);
    const Payload bytes = std::as_bytes(std::span(encoder.packet->data, encoder.packet->size));
    frames.emplace_back(bytes.begin(), bytes.end());
  }
  return frames;
}

/// Returns the luma of the last of `frames`. The decoder conceals nothing, and accepts no error.
inline std::vector<int> decode_last_picture(std::span<const Bytes> frames) {
  Codec decoder{avcodec_find_decoder(AV_CODEC_ID_H264)};
  decoder.context->error_concealment = 0;
  decoder.context->err_recognition = AV_EF_EXPLODE | AV_EF_BITSTREAM | AV_EF_BUFFER;
  EXPECT_EQ(avcodec_open2(decoder.context, nullptr, nullptr), 0);
  for (const Bytes& frame : frames) {
    av_new_packet(decoder.packet, static_cast<int>(frame.size()));
    std::ranges::copy(frame, reinterpret_cast<std::byte*>(decoder.packet->data));
    EXPECT_EQ(avcodec_send_packet(decoder.context, decoder.packet), 0);
    EXPECT_EQ(avcodec_receive_frame(decoder.context, decoder.frame), 0);
    av_packet_unref(decoder.packet);
  }
  std::vector<int> luma;
  for (std::ptrdiff_t row = 0; row < decoder.frame->height; ++row) {
    std::copy_n(decoder.frame->data[0] + row * decoder.frame->linesize[0], kClipWidth,
                std::back_inserter(luma));
  }
  return luma;
}

}  // namespace mpdgram::gstreamer
