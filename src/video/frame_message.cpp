#include "video/frame_message.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace mpdgram::video {
namespace {

using std::chrono::microseconds;

/// "MPV" in the first three bytes.
constexpr std::uint32_t kMagicNumber = 0x4D5056;
constexpr std::size_t kHeaderSize = 16;
/// From the zero byte that ends the caps to the preamble.
constexpr std::size_t kAttributesSize = 24;
/// The types of a part of a keyframe and of a delta frame are this much above theirs.
constexpr std::uint8_t kPartTypeOffset = 5;
constexpr std::size_t kPartPositionSize = 12;
constexpr std::uint8_t kNonReferenceFlag = 1;
constexpr std::uint8_t kSeparateHeaderFlag = 2;
constexpr std::int64_t kNoTimestamp = std::numeric_limits<std::int64_t>::min();
/// About 18 years. The limit keeps sums of timestamps from overflowing.
constexpr std::int64_t kMaxTimestamp = std::int64_t{1} << 59U;

void append_integer(std::vector<std::byte>& bytes, std::uint64_t value, std::size_t size) {
  while (size-- > 0) {
    bytes.push_back(static_cast<std::byte>(value >> (8 * size)));
  }
}

void append_bytes(std::vector<std::byte>& bytes, Payload payload) {
  bytes.insert(bytes.end(), payload.begin(), payload.end());
}

void append_attributes(std::vector<std::byte>& bytes, const FrameMessage& message) {
  bytes.push_back({});
  append_integer(bytes,
                 (message.is_reference ? 0U : kNonReferenceFlag) |
                     (message.has_separate_header ? kSeparateHeaderFlag : 0U),
                 1);
  append_integer(bytes, message.reference_distance, 2);
  append_integer(
      bytes, std::clamp<std::int64_t>(message.pipeline_delay / microseconds{1}, 0, UINT32_MAX), 4);
  for (const auto& time : {message.presentation_time, message.decode_time}) {
    append_integer(bytes, time ? time->count() : kNoTimestamp, 8);
  }
  append_bytes(bytes, message.preamble);
}

/// Removes an integer from the start of `bytes`. GstByteReader would make unaligned loads.
std::uint64_t take_integer(Payload& bytes, std::size_t size) {
  std::uint64_t value = 0;
  for (const std::byte byte : std::exchange(bytes, bytes.subspan(size)).first(size)) {
    value = value << 8U | std::to_integer<std::uint64_t>(byte);
  }
  return value;
}

std::optional<Duration> take_timestamp(Payload& bytes) {
  const auto value = static_cast<std::int64_t>(take_integer(bytes, 8));
  return value >= -kMaxTimestamp && value <= kMaxTimestamp ? std::optional{Duration{value}}
                                                           : std::nullopt;
}

/// Returns false if the position is malformed.
bool take_part_position(Payload& bytes, PartPosition& part) {
  if (bytes.size() < kPartPositionSize) {
    return false;
  }
  part.index = take_integer(bytes, 2);
  part.count = take_integer(bytes, 2);
  part.macroblock_end = take_integer(bytes, 4);
  part.format_checksum = take_integer(bytes, 4);
  return part.index < part.count && part.count <= kMaxBatchSize;
}

/// `bytes` has at least kAttributesSize bytes.
void read_attributes(Payload bytes, FrameMessage& message) {
  bytes = bytes.subspan(1);
  const std::uint64_t flags = take_integer(bytes, 1);
  message.is_reference = (flags & kNonReferenceFlag) == 0;
  message.has_separate_header = (flags & kSeparateHeaderFlag) != 0;
  message.reference_distance = take_integer(bytes, 2);
  message.pipeline_delay = microseconds{take_integer(bytes, 4)};
  message.presentation_time = take_timestamp(bytes);
  message.decode_time = take_timestamp(bytes);
  message.preamble = bytes;
}

}  // namespace

std::vector<std::byte> encode_frame_message(const FrameMessage& message) {
  const bool is_frame =
      message.type <= MessageType::delta_frame || message.type == MessageType::keyframe_header;
  const std::size_t metadata_size =
      message.caps.size() + (is_frame ? kAttributesSize + message.preamble.size() : 0);
  std::vector<std::byte> bytes;
  bytes.reserve(kHeaderSize + kPartPositionSize + metadata_size + message.frame.size());
  append_integer(bytes, kMagicNumber, 3);
  append_integer(bytes,
                 static_cast<std::uint8_t>(message.type) + (message.part ? kPartTypeOffset : 0), 1);
  append_integer(bytes, metadata_size, 4);
  append_integer(bytes, message.frame_number, 8);
  if (message.part) {
    append_integer(bytes, message.part->index, 2);
    append_integer(bytes, message.part->count, 2);
    append_integer(bytes, message.part->macroblock_end, 4);
    append_integer(bytes, message.part->format_checksum, 4);
  }
  append_bytes(bytes, std::as_bytes(std::span{message.caps}));
  if (is_frame) {
    append_attributes(bytes, message);
  }
  append_bytes(bytes, message.frame);
  return bytes;
}

std::optional<FrameMessage> decode_frame_message(Payload bytes) {
  if (bytes.size() < kHeaderSize || take_integer(bytes, 3) != kMagicNumber) {
    return std::nullopt;
  }
  const std::uint64_t type = take_integer(bytes, 1);
  const bool is_part = type > kPartTypeOffset;
  FrameMessage message{.type = static_cast<MessageType>(type - (is_part ? kPartTypeOffset : 0))};
  const std::size_t metadata_size = take_integer(bytes, 4);
  message.frame_number = take_integer(bytes, 8);
  if (is_part && (message.type > MessageType::delta_frame ||
                  !take_part_position(bytes, message.part.emplace()))) {
    return std::nullopt;
  }
  if (message.type < MessageType::keyframe || message.type > MessageType::keyframe_header ||
      metadata_size > bytes.size()) {
    return std::nullopt;
  }
  const Payload metadata = bytes.first(metadata_size);
  const Payload attributes{std::ranges::find(metadata, std::byte{}), metadata.end()};
  if (attributes.size() >= kAttributesSize) {
    read_attributes(attributes, message);
  } else if (!attributes.empty()) {
    return std::nullopt;
  }
  message.caps = {reinterpret_cast<const char*>(metadata.data()),
                  metadata.size() - attributes.size()};
  message.frame = bytes.subspan(metadata_size);
  return message;
}

}  // namespace mpdgram::video
