#pragma once

// DCCP packet headers (RFC 4340 section 5). Parsing needs no keys. A packet is:
//
//     generic header | type-specific fields | connection option | other options | payload | tag

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/log_record.h"
#include "core/wire/byte_io.h"

namespace mpdgram::wire {

enum class PacketType : std::uint8_t {
  request,
  response,
  data,
  ack,
  data_ack,
  close_request,
  close,
  reset,
  sync,
  sync_ack,
};

enum class ResetCode : std::uint8_t {
  unspecified,
  closed,
  aborted,
  no_connection,
  packet_error,
  option_error,
  mandatory_error,
  connection_refused,
  bad_service_code,
  too_busy,
  bad_init_cookie,
  aggression_penalty,
  encapsulated_port_reuse,
  abrupt_termination,
};

/// The Reset Code and Data 1 to 3 fields of a Reset packet.
struct ResetCause {
  ResetCode code = ResetCode::unspecified;
  std::array<std::uint8_t, 3> data{};
  friend bool operator==(const ResetCause&, const ResetCause&) = default;
};

/// "?MPD", in the private range of service codes.
inline constexpr std::uint32_t kServiceCode = 0x3F4D5044;
/// The gateway's DCCP port. The robot's DCCP port is the subflow identifier.
inline constexpr std::uint16_t kGatewayPort = 49152;
/// The identifier of the subflow that carries a connection's Noise handshake.
inline constexpr std::uint16_t kFirstSubflowId = 8;
inline constexpr unsigned kSequenceBits = 48;
inline constexpr std::uint64_t kSequenceMask = (std::uint64_t{1} << kSequenceBits) - 1;
/// The limit of the Data Offset field, in bytes.
inline constexpr std::size_t kMaxHeaderSize = 1020;
inline constexpr std::uint8_t kConnectionOptionType = 120;
inline constexpr std::size_t kConnectionOptionSize = 10;

struct PacketHeader {
  PacketType type = PacketType::data;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  ConnectionId connection_id{};
  std::uint64_t sequence_number = 0;          ///< Only the low 48 bits are encoded.
  std::uint64_t acknowledgement_number = 0;   ///< Likewise. Absent in Request and Data.
  std::uint32_t service_code = kServiceCode;  ///< In Request and Response.
  ResetCause reset;                           ///< In Reset.
  friend bool operator==(const PacketHeader&, const PacketHeader&) = default;
};

/// A parsed packet. It refers to the bytes that it was parsed from.
struct PacketView {
  PacketHeader header;
  /// The size of the header with its options: the AEAD's associated data.
  std::size_t header_size = 0;
  /// The options that follow the connection option.
  std::span<const std::byte> options;
};

[[nodiscard]] constexpr bool has_acknowledgement(PacketType type) {
  return type != PacketType::request && type != PacketType::data;
}

[[nodiscard]] constexpr bool has_datagram(PacketType type) {
  return type == PacketType::data || type == PacketType::data_ack;
}

[[nodiscard]] constexpr bool has_service_code(PacketType type) {
  return type == PacketType::request || type == PacketType::response;
}

/// Returns the offset of the first option in a packet of `type`.
[[nodiscard]] constexpr std::size_t get_fixed_header_size(PacketType type) {
  switch (type) {
    case PacketType::data:
      return 16;
    case PacketType::request:
      return 20;
    case PacketType::response:
    case PacketType::reset:
      return 28;
    default:
      return 24;
  }
}

inline constexpr std::size_t kSourcePortOffset = 0;
inline constexpr std::size_t kDestinationPortOffset = 2;
inline constexpr std::size_t kDataOffsetOffset = 4;
inline constexpr std::size_t kSequenceNumberOffset = 10;
inline constexpr std::size_t kAcknowledgementNumberOffset = 18;
inline constexpr std::size_t kWordSize = 4;
/// The offset of the byte that holds `type * 2 + 1`.
inline constexpr std::size_t kPacketTypeOffset = 8;

[[nodiscard]] constexpr PacketType decode_packet_type(unsigned type_byte) {
  return static_cast<PacketType>(type_byte >> 1U & 0x0FU);
}

/// Returns the offset of the connection identifier's first (most significant) byte, which steers
/// a packet of `type` to a gateway worker.
[[nodiscard]] constexpr std::size_t get_steering_byte_offset(PacketType type) {
  return get_fixed_header_size(type) + 2;
}

/// The fields that locate the state of a packet's connection and subflow.
struct PacketAddress {
  PacketType type = PacketType::data;
  std::uint16_t source_port = 0;
  ConnectionId connection_id{};
};

/// Validates nothing, and so suits only a prefetch. Returns zeros if `bytes` is truncated.
[[nodiscard]] inline PacketAddress peek_address(std::span<const std::byte> bytes) {
  if (bytes.size() < get_fixed_header_size(PacketType::reset) + kConnectionOptionSize) {
    return {};
  }
  const PacketType type = decode_packet_type(load_field<std::uint8_t>(bytes, kPacketTypeOffset));
  return {type, load_field<std::uint16_t>(bytes, kSourcePortOffset),
          load_field<ConnectionId>(bytes, get_steering_byte_offset(type))};
}

/// Returns nothing if `bytes` is truncated, has a reserved type, short sequence numbers or an
/// invalid Data Offset, or does not start its options with the connection option.
[[nodiscard]] inline std::optional<PacketView> parse_packet(std::span<const std::byte> bytes) {
  std::optional<PacketView> view;  // Each path returns it, so it is never copied.
  if (bytes.size() <= kPacketTypeOffset) {
    return view;
  }
  const unsigned type_byte = load_field<std::uint8_t>(bytes, kPacketTypeOffset);
  const auto type = decode_packet_type(type_byte);
  const std::size_t fixed_size = get_fixed_header_size(type);
  const std::size_t options_offset = fixed_size + kConnectionOptionSize;
  const std::size_t header_size = kWordSize * load_field<std::uint8_t>(bytes, kDataOffsetOffset);
  if ((type_byte & 1U) == 0 || type > PacketType::sync_ack || header_size < options_offset ||
      header_size > bytes.size() || bytes[fixed_size] != std::byte{kConnectionOptionType} ||
      bytes[fixed_size + 1] != std::byte{kConnectionOptionSize}) {
    return view;
  }

  PacketHeader& header = view.emplace().header;
  header.type = type;
  header.source_port = load_field<std::uint16_t>(bytes, kSourcePortOffset);
  header.destination_port = load_field<std::uint16_t>(bytes, kDestinationPortOffset);
  header.connection_id = load_field<ConnectionId>(bytes, get_steering_byte_offset(type));
  header.sequence_number = load_field<std::uint64_t, 6>(bytes, kSequenceNumberOffset);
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
  view->header_size = header_size;
  view->options = bytes.subspan(options_offset, header_size - options_offset);
  return view;
}

/// Writes the fixed fields and the connection option to the empty `writer`. Options may follow.
void begin_header(const PacketHeader& header, ByteWriter& writer);

/// Pads the options and sets the Data Offset in `buffer`, which `writer` writes to. Returns the
/// header's size. The header must fit `buffer` and kMaxHeaderSize.
std::size_t finish_header(std::span<std::byte> buffer, ByteWriter& writer);

}  // namespace mpdgram::wire
