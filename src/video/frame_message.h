#pragma once

// The messages between mpdgramsink and its viewers. docs/reference/video-messages.md has the
// layout.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "mpdgram/datagram.h"

namespace mpdgram::video {

enum class MessageType : std::uint8_t {
  keyframe = 1,
  delta_frame = 2,
  keyframe_request = 3,
  stall_report = 4,
  keyframe_header = 5,  ///< The caps and the preamble of a keyframe that has no room for them.
};

inline constexpr std::uint32_t kEndOfPicture = UINT32_MAX;

/// Which part of its frame a message has.
struct PartPosition {
  std::uint16_t index = 0;
  std::uint16_t count = 0;
  /// The index of the macroblock after the part's last slice, or kEndOfPicture.
  std::uint32_t macroblock_end = 0;
  /// In a keyframe: it changes with the caps and the parameter sets.
  std::uint32_t format_checksum = 0;
};

struct FrameMessage {
  MessageType type = MessageType::keyframe;
  /// Consecutive unless a frame is missing. In a keyframe request, a frame that could not be
  /// decoded. In a stall report, the StallCause.
  std::uint64_t frame_number = 0;
  /// Whether later frames may depend on this one.
  bool is_reference = true;
  /// Whether the keyframe_header with the same number has `caps` and `preamble`.
  bool has_separate_header = false;
  /// `frame_number` less the number of the latest reference frame before this one.
  std::uint16_t reference_distance = 1;
  /// The time from the capture to the start of the frame's lifetime.
  Duration pipeline_delay{};
  /// Running times of the sender's pipeline.
  std::optional<Duration> presentation_time;
  std::optional<Duration> decode_time;
  std::string_view caps;  ///< In a keyframe, the serialized GstCaps.
  /// What must precede this keyframe at a decoder that has not had the previous frames.
  Payload preamble;
  Payload frame;
  std::optional<PartPosition> part;  ///< Only in a keyframe or a delta frame.
};

[[nodiscard]] std::vector<std::byte> encode_frame_message(const FrameMessage& message);
/// The result refers to `bytes`. Returns nothing if they are malformed.
[[nodiscard]] std::optional<FrameMessage> decode_frame_message(Payload bytes);

}  // namespace mpdgram::video
