#include "bindings/gstreamer/frame_message.h"

#include <gst/base/gstbytereader.h>

#include <algorithm>
#include <limits>

namespace mpdgram::gstreamer {
namespace {

using std::chrono::microseconds;

/// "MPV" in the first three bytes.
constexpr std::uint32_t kMagicNumber = 0x4D5056;
constexpr std::size_t kHeaderSize = 16;
/// From the zero byte that ends the caps to the preamble.
constexpr std::size_t kAttributesSize = 24;
constexpr std::uint8_t kNonReferenceFlag = 1;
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
  append_integer(bytes, message.is_reference ? 0 : kNonReferenceFlag, 1);
  append_integer(bytes, message.reference_distance, 2);
  append_integer(
      bytes, std::clamp<std::int64_t>(message.pipeline_delay / microseconds{1}, 0, G_MAXUINT32), 4);
  for (const auto& time : {message.presentation_time, message.decode_time}) {
    append_integer(bytes, time ? time->count() : kNoTimestamp, 8);
  }
  append_bytes(bytes, message.preamble);
}

GstByteReader make_reader(Payload bytes) {
  return GST_BYTE_READER_INIT(reinterpret_cast<const guint8*>(bytes.data()),
                              static_cast<guint>(bytes.size()));
}

std::optional<Duration> read_timestamp(GstByteReader& reader) {
  const std::int64_t value = gst_byte_reader_get_int64_be_unchecked(&reader);
  return value >= -kMaxTimestamp && value <= kMaxTimestamp ? std::optional{Duration{value}}
                                                           : std::nullopt;
}

/// `bytes` has at least kAttributesSize bytes.
void read_attributes(Payload bytes, FrameMessage& message) {
  GstByteReader reader = make_reader(bytes.subspan(1));
  message.is_reference = (gst_byte_reader_get_uint8_unchecked(&reader) & kNonReferenceFlag) == 0;
  message.reference_distance = gst_byte_reader_get_uint16_be_unchecked(&reader);
  message.pipeline_delay = microseconds{gst_byte_reader_get_uint32_be_unchecked(&reader)};
  message.presentation_time = read_timestamp(reader);
  message.decode_time = read_timestamp(reader);
  message.preamble = bytes.subspan(kAttributesSize);
}

}  // namespace

std::vector<std::byte> encode_frame_message(const FrameMessage& message) {
  const bool is_frame = message.type <= MessageType::delta_frame;
  const std::size_t metadata_size =
      message.caps.size() + (is_frame ? kAttributesSize + message.preamble.size() : 0);
  std::vector<std::byte> bytes;
  bytes.reserve(kHeaderSize + metadata_size + message.frame.size());
  append_integer(bytes, kMagicNumber, 3);
  append_integer(bytes, static_cast<std::uint8_t>(message.type), 1);
  append_integer(bytes, metadata_size, 4);
  append_integer(bytes, message.frame_number, 8);
  append_bytes(bytes, std::as_bytes(std::span{message.caps}));
  if (is_frame) {
    append_attributes(bytes, message);
  }
  append_bytes(bytes, message.frame);
  return bytes;
}

std::optional<FrameMessage> decode_frame_message(Payload bytes) {
  GstByteReader reader = make_reader(bytes);
  if (bytes.size() < kHeaderSize ||
      gst_byte_reader_get_uint24_be_unchecked(&reader) != kMagicNumber) {
    return std::nullopt;
  }
  FrameMessage message{.type = MessageType{gst_byte_reader_get_uint8_unchecked(&reader)}};
  const std::size_t metadata_size = gst_byte_reader_get_uint32_be_unchecked(&reader);
  message.frame_number = gst_byte_reader_get_uint64_be_unchecked(&reader);
  if (message.type < MessageType::keyframe || message.type > MessageType::stall_report ||
      metadata_size > bytes.size() - kHeaderSize) {
    return std::nullopt;
  }
  const Payload metadata = bytes.subspan(kHeaderSize, metadata_size);
  const Payload attributes{std::ranges::find(metadata, std::byte{}), metadata.end()};
  if (attributes.size() >= kAttributesSize) {
    read_attributes(attributes, message);
  } else if (!attributes.empty()) {
    return std::nullopt;
  }
  message.caps = {reinterpret_cast<const char*>(metadata.data()),
                  metadata.size() - attributes.size()};
  message.frame = bytes.subspan(kHeaderSize + metadata_size);
  return message;
}

}  // namespace mpdgram::gstreamer
