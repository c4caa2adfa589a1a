#include "bindings/gstreamer/frame_message.h"

#include <gst/gst.h>

#include <algorithm>

namespace mpdgram::gstreamer {
namespace {

/// "MPV" in the first three bytes. The type is the fourth.
constexpr std::uint32_t kMagicNumber = 0x4D5056;
constexpr std::size_t kTypeOffset = 3;
constexpr std::size_t kCapsSizeOffset = 4;
constexpr std::size_t kFrameNumberOffset = 8;
constexpr std::size_t kHeaderSize = 16;

}  // namespace

std::vector<std::byte> encode_frame_message(const FrameMessage& message) {
  std::vector<std::byte> bytes(kHeaderSize + message.caps.size() + message.frame.size());
  GST_WRITE_UINT24_BE(bytes.data(), kMagicNumber);
  bytes[kTypeOffset] = static_cast<std::byte>(message.type);
  GST_WRITE_UINT32_BE(&bytes[kCapsSizeOffset], message.caps.size());
  GST_WRITE_UINT64_BE(&bytes[kFrameNumberOffset], message.frame_number);
  const auto caps_end =
      std::ranges::copy(std::as_bytes(std::span{message.caps}), bytes.begin() + kHeaderSize).out;
  std::ranges::copy(message.frame, caps_end);
  return bytes;
}

std::optional<FrameMessage> decode_frame_message(Payload bytes) {
  if (bytes.size() < kHeaderSize || GST_READ_UINT24_BE(bytes.data()) != kMagicNumber) {
    return std::nullopt;
  }
  const auto type = static_cast<MessageType>(bytes[kTypeOffset]);
  const std::size_t caps_size = GST_READ_UINT32_BE(&bytes[kCapsSizeOffset]);
  const Payload body = bytes.subspan(kHeaderSize);
  if (type < MessageType::keyframe || type > MessageType::keyframe_request ||
      caps_size > body.size()) {
    return std::nullopt;
  }
  return FrameMessage{.type = type,
                      .frame_number = GST_READ_UINT64_BE(&bytes[kFrameNumberOffset]),
                      .caps = {reinterpret_cast<const char*>(body.data()), caps_size},
                      .frame = body.subspan(caps_size)};
}

}  // namespace mpdgram::gstreamer
