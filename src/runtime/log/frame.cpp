#include "runtime/log/frame.h"

#include <algorithm>

#include "base/error.h"
#include "core/wire/byte_io.h"

namespace mpdgram::log {
namespace {

constexpr std::uint64_t kMagic = 0x4D50'4447'4C4F'470A;  // "MPDGLOG\n"

std::span<std::byte> extend_buffer(std::vector<std::byte>& buffer, std::size_t size) {
  buffer.resize(buffer.size() + size);
  return std::span{buffer}.last(size);
}

std::span<const std::byte> remove_trailing_zeros(std::span<const std::byte> bytes) {
  while (!bytes.empty() && bytes.back() == std::byte{0}) {
    bytes = bytes.first(bytes.size() - 1);
  }
  return bytes;
}

/// Returns true if the header's checksum is right with a known version in place of its own.
bool has_damaged_version(std::span<const std::byte> segment) {
  std::array<std::byte, kSegmentHeaderSize> bytes{};
  std::copy_n(segment.begin(), std::min(segment.size(), bytes.size()), bytes.begin());
  for (std::uint16_t version = 1; version <= kFormatVersion; ++version) {
    const auto header = std::span{bytes}.first(SegmentHeader{.version = version}.get_size());
    wire::ByteWriter{header.subspan(sizeof(kMagic))}.write_integer<2>(version);
    if (wire::ByteReader{header.last(4)}.read_integer<std::uint32_t>() ==
        compute_checksum(header.first(header.size() - 4))) {
      return true;
    }
  }
  return false;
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
  writer.write_integer<8>(header.file_identity);
  writer.write_integer<4>(compute_checksum(bytes.first(writer.get_size())));
}

Result<std::optional<SegmentHeader>> parse_segment_header(std::span<const std::byte> segment) {
  wire::ByteReader reader{segment};
  const auto magic = reader.read_integer<std::uint64_t>();
  const auto version = reader.read_integer<std::uint16_t>();
  if (reader.has_failed() || magic != kMagic ||
      (version > kFormatVersion && has_damaged_version(segment))) {
    return std::nullopt;
  }
  if (version > kFormatVersion) {
    return make_error("the log format version is {}, and this program reads up to version {}",
                      version, kFormatVersion);
  }
  const SegmentHeader header{
      .role = reader.read_integer<std::uint8_t>() == 0 ? Role::robot : Role::gateway,
      .worker_index = reader.read_integer<std::uint16_t>(),
      .segment_index = reader.read_integer<std::uint64_t>(),
      .segment_id = reader.read_integer<std::uint64_t>(),
      .file_identity = version < kTrailerVersion ? 0 : reader.read_integer<std::uint64_t>(),
      .version = version};
  const auto checksum = reader.read_integer<std::uint32_t>();
  if (reader.has_failed() ||
      checksum != compute_checksum(segment.first(header.get_size() - sizeof(checksum)))) {
    return std::nullopt;
  }
  return header;
}

std::array<std::byte, kSegmentTrailerSize> make_segment_trailer(const SegmentHeader& header,
                                                                SegmentEnd end) {
  std::array<std::byte, kSegmentTrailerSize> trailer{};
  wire::ByteWriter writer{trailer};
  writer.write_integer<8>(header.segment_id);
  writer.write_integer<1>(static_cast<std::uint8_t>(end));
  return trailer;
}

SegmentTail parse_segment_tail(const SegmentHeader& header, std::span<const std::byte> bytes) {
  if (header.version < kTrailerVersion) {
    return {bytes.size()};
  }
  using enum SegmentEnd;
  bytes = remove_trailing_zeros(bytes);
  const auto trailer = bytes.last(std::min(bytes.size(), kSegmentTrailerSize));
  for (const auto end : {finished, interrupted, restored, incomplete}) {
    if (std::ranges::equal(trailer, make_segment_trailer(header, end))) {
      const std::size_t trailer_offset = bytes.size() - trailer.size();
      return {remove_trailing_zeros(bytes.first(trailer_offset)).size(), end, trailer_offset};
    }
  }
  return {bytes.size()};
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

std::optional<std::span<const std::byte>> parse_frame(std::span<const std::byte> bytes,
                                                      ChecksumFunction compute_payload_checksum) {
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
      payload_checksum != compute_payload_checksum(payload)) {
    return std::nullopt;
  }
  return payload;
}

}  // namespace mpdgram::log
