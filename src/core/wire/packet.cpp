#include "core/wire/packet.h"

#include <cassert>

namespace mpdgram::wire {

void begin_header(const PacketHeader& header, ByteWriter& writer) {
  const std::size_t fixed_size = get_fixed_header_size(header.type);
  const auto bytes = writer.reserve_bytes(fixed_size + kConnectionOptionSize);
  if (bytes.empty()) {
    return;
  }
  store_field<2>(bytes, kSourcePortOffset, header.source_port);
  store_field<2>(bytes, kDestinationPortOffset, header.destination_port);
  // CCVal, CsCov and the checksum are 0 (RFC 6773 section 3.3).
  store_field<4>(bytes, kDataOffsetOffset, 0);
  store_field<2>(bytes, kPacketTypeOffset, (2U * static_cast<unsigned>(header.type) + 1U) << 8U);
  store_field<6>(bytes, kSequenceNumberOffset, header.sequence_number);
  if (has_acknowledgement(header.type)) {
    store_field<8>(bytes, kAcknowledgementNumberOffset - 2,
                   header.acknowledgement_number & kSequenceMask);
  }
  std::size_t offset = fixed_size - kWordSize;
  if (has_service_code(header.type)) {
    store_field<4>(bytes, offset, header.service_code);
  } else if (header.type == PacketType::reset) {
    bytes[offset] = static_cast<std::byte>(header.reset.code);
    for (const std::uint8_t value : header.reset.data) {
      store_field<1>(bytes, ++offset, value);
    }
  }
  bytes[fixed_size] = std::byte{kConnectionOptionType};
  bytes[fixed_size + 1] = std::byte{kConnectionOptionSize};
  store_field<8>(bytes, get_steering_byte_offset(header.type),
                 static_cast<std::uint64_t>(header.connection_id));
}

std::size_t finish_header(std::span<std::byte> buffer, ByteWriter& writer) {
  const std::size_t padding_size = (kWordSize - writer.get_size() % kWordSize) % kWordSize;
  std::ranges::fill(writer.reserve_bytes(padding_size), std::byte{0});
  assert(!writer.has_failed() && writer.get_size() <= kMaxHeaderSize);
  store_field<1>(buffer, kDataOffsetOffset, writer.get_size() / kWordSize);
  return writer.get_size();
}

}  // namespace mpdgram::wire
