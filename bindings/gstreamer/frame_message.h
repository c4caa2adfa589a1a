#pragma once

// The messages between mpdgramsink and mpdgramsrc. docs/guide/video.md has their layout.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "mpdgram/datagram.h"

namespace mpdgram::gstreamer {

enum class MessageType : std::uint8_t { keyframe = 1, delta_frame = 2, keyframe_request = 3 };

struct FrameMessage {
  MessageType type = MessageType::keyframe;
  /// Consecutive unless a frame is missing. In a request, a frame that could not be decoded.
  std::uint64_t frame_number = 0;
  std::string_view caps;  ///< In a keyframe, the serialized GstCaps.
  Payload frame;
};

[[nodiscard]] std::vector<std::byte> encode_frame_message(const FrameMessage& message);
/// The result refers to `bytes`. Returns nothing if they are malformed.
[[nodiscard]] std::optional<FrameMessage> decode_frame_message(Payload bytes);

}  // namespace mpdgram::gstreamer
