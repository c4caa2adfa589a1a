#include "core/wire/packet.h"

#include <cassert>

#include <boost/endian/conversion.hpp>

#include "core/wire/options.h"

namespace mpdgram::wire {
namespace {

constexpr std::size_t kSourcePortOffset = 0;
constexpr std::size_t kDestinationPortOffset = 2;
constexpr std::size_t kDataOffsetOffset = 4;
constexpr std::size_t kSequenceNumberOffset = 10;
constexpr std::size_t kAcknowledgementNumberOffset = 18;
constexpr std::size_t kWordSize = 4;

template <typename Integer, std::size_t Size = sizeof(Integer)>
Integer load_field(std::span<const std::byte> bytes, std::size_t offset) {
  return boost::endian::endian_load<Integer, Size, boost::endian::order::big>(
      reinterpret_cast<const unsigned char*>(&bytes[offset]));
}

template <std::size_t Size>
void store_field(std::span<std::byte> bytes, std::size_t offset, std::uint64_t value) {
  boost::endian::endian_store<std::uint64_t, Size, boost::endian::order::big>(
      reinterpret_cast<unsigned char*>(&bytes[offset]), value);
}

bool has_service_code(PacketType type) {
  return type == PacketType::request || type == PacketType::response;
}

}  // namespace

std::optional<PacketView> parse_packet(std::span<const std::byte> bytes) {
  if (bytes.size() <= kPacketTypeOffset) {
    return std::nullopt;
  }
  const unsigned type_byte = load_field<std::uint8_t>(bytes, kPacketTypeOffset);
  const auto type = static_cast<PacketType>(type_byte >> 1U & 0x0FU);
  const std::size_t fixed_size = get_fixed_header_size(type);
  const std::size_t options_offset = fixed_size + kConnectionOptionSize;
  const std::size_t header_size = kWordSize * load_field<std::uint8_t>(bytes, kDataOffsetOffset);
  if ((type_byte & 1U) == 0 || type > PacketType::sync_ack || header_size < options_offset ||
      header_size > bytes.size() ||
      bytes[fixed_size] != static_cast<std::byte>(OptionType::connection) ||
      bytes[fixed_size + 1] != std::byte{kConnectionOptionSize}) {
    return std::nullopt;
  }

  PacketHeader header{
      .type = type,
      .source_port = load_field<std::uint16_t>(bytes, kSourcePortOffset),
      .destination_port = load_field<std::uint16_t>(bytes, kDestinationPortOffset),
      .connection_id =
          ConnectionId{load_field<std::uint64_t>(bytes, get_steering_byte_offset(type))},
      .sequence_number = load_field<std::uint64_t, 6>(bytes, kSequenceNumberOffset)};
  if (has_acknowledgement(type)) {
    header.acknowledgement_number =
        load_field<std::uint64_t, 6>(bytes, kAcknowledgementNumberOffset);
  }
  std::size_t offset = fixed_size - kWordSize;
  if (has_service_code(type)) {
    header.service_code = load_field<std::uint32_t>(bytes, offset);
  } else if (type == PacketType::reset) {
    header.reset.code = static_cast<ResetCode>(bytes[offset]);
    for (std::uint8_t& value : header.reset.data) {
      value = load_field<std::uint8_t>(bytes, ++offset);
    }
  }
  return PacketView{header, header_size,
                    bytes.subspan(options_offset, header_size - options_offset)};
}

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
  bytes[fixed_size] = static_cast<std::byte>(OptionType::connection);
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
