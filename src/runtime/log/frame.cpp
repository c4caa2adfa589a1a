#include "runtime/log/frame.h"

#include "base/checksum.h"
#include "base/error.h"
#include "core/wire/byte_io.h"

namespace mpdgram::log {
namespace {

constexpr std::uint64_t kMagic = 0x4D50'4447'4C4F'470A;  // "MPDGLOG\n"

std::span<std::byte> extend_buffer(std::vector<std::byte>& buffer, std::size_t size) {
  buffer.resize(buffer.size() + size);
  return std::span{buffer}.last(size);
}

}  // namespace

void append_segment_header(std::vector<std::byte>& output, const SegmentHeader& header) {
  const auto bytes = extend_buffer(output, kSegmentHeaderSize);
  wire::ByteWriter writer{bytes};
  writer.write_integer<8>(kMagic);
  writer.write_integer<2>(kFormatVersion);
  writer.write_integer<1>(static_cast<std::uint8_t>(header.role));
  writer.write_integer<2>(header.worker_index);
  writer.write_integer<8>(header.segment_index);
  writer.write_integer<8>(header.segment_id);
  writer.write_integer<4>(compute_checksum(bytes.first(writer.get_size())));
}

Result<std::optional<SegmentHeader>> parse_segment_header(std::span<const std::byte> segment) {
  wire::ByteReader reader{segment};
  if (segment.size() < kSegmentHeaderSize || reader.read_integer<std::uint64_t>() != kMagic) {
    return std::nullopt;
  }
  if (const auto version = reader.read_integer<std::uint16_t>(); version != kFormatVersion) {
    return make_error("the log format version is {}, and this program reads version {}", version,
                      kFormatVersion);
  }
  const SegmentHeader header{
      .role = reader.read_integer<std::uint8_t>() == 0 ? Role::robot : Role::gateway,
      .worker_index = reader.read_integer<std::uint16_t>(),
      .segment_index = reader.read_integer<std::uint64_t>(),
      .segment_id = reader.read_integer<std::uint64_t>()};
  const auto checksum = reader.read_integer<std::uint32_t>();
  if (checksum != compute_checksum(segment.first(kSegmentHeaderSize - sizeof(checksum)))) {
    return std::nullopt;
  }
  return header;
}

// The frame header has a checksum of its own, so that a search for the next frame after damage
// takes linear time.
void append_frame(std::vector<std::byte>& output, std::span<const std::byte> payload) {
  const auto header = extend_buffer(output, kFrameHeaderSize);
  wire::ByteWriter writer{header};
  writer.write_integer<4>(payload.size());
  writer.write_integer<4>(compute_checksum(payload));
  writer.write_integer<2>(compute_checksum(header.first(writer.get_size())));
  output.insert(output.end(), payload.begin(), payload.end());
}

std::optional<std::span<const std::byte>> parse_frame(std::span<const std::byte> bytes) {
  wire::ByteReader reader{bytes};
  const auto payload_size = reader.read_integer<std::uint32_t>();
  const auto payload_checksum = reader.read_integer<std::uint32_t>();
  const auto header_checksum = reader.read_integer<std::uint16_t>();
  const auto payload = reader.read_bytes(payload_size);
  if (payload.empty()) {
    return std::nullopt;
  }
  const auto header = bytes.first(kFrameHeaderSize - sizeof(header_checksum));
  if (header_checksum != static_cast<std::uint16_t>(compute_checksum(header)) ||
      payload_checksum != compute_checksum(payload)) {
    return std::nullopt;
  }
  return payload;
}

}  // namespace mpdgram::log
