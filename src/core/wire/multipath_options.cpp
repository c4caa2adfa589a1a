#include "core/wire/multipath_options.h"

#include <algorithm>

#include "core/wire/suboption_codec.h"

namespace mpdgram::wire {
namespace {

constexpr std::size_t kIpv4Size = 4;
constexpr std::size_t kIpv6Size = 16;
constexpr unsigned kPriorityMask = 0x0F;

void write_vector(const auto& bytes, ByteWriter& writer) {
  writer.write_bytes({bytes.data(), bytes.size()});
}

bool read_remainder(auto& bytes, ByteReader& reader) {
  if (reader.get_remaining_size() > bytes.capacity()) {
    return false;
  }
  const auto remainder = reader.read_bytes(reader.get_remaining_size());
  bytes.assign(remainder.begin(), remainder.end());
  return true;
}

bool read_key_data(KeyData& key_data, ByteReader& reader) {
  return read_remainder(key_data, reader) &&
         (key_data.size() == kPlainTextKeySize || key_data.size() == kExperimentalKeySize);
}

void write_fields(const MpConfirm& option, ByteWriter& writer) {
  write_vector(option.options, writer);
}
bool read_fields(MpConfirm& option, ByteReader& reader) {
  return read_remainder(option.options, reader);
}

void write_fields(const MpJoin& option, ByteWriter& writer) {
  writer.write_integer<1>(option.address_id);
  writer.write_integer<4>(option.connection_identifier);
  writer.write_integer<4>(option.nonce);
}
bool read_fields(MpJoin& option, ByteReader& reader) {
  option = {reader.read_integer<std::uint8_t>(), reader.read_integer<std::uint32_t>(),
            reader.read_integer<std::uint32_t>()};
  return true;
}

void write_fields(const MpFastClose& option, ByteWriter& writer) {
  write_vector(option.key_data, writer);
}
bool read_fields(MpFastClose& option, ByteReader& reader) {
  return read_key_data(option.key_data, reader);
}

void write_fields(const MpKey& option, ByteWriter& writer) {
  writer.write_integer<1>(0);
  writer.write_integer<4>(option.connection_identifier);
  writer.write_integer<1>(static_cast<std::uint8_t>(option.key_type));
  write_vector(option.key_data, writer);
}
bool read_fields(MpKey& option, ByteReader& reader) {
  reader.read_bytes(1);
  option.connection_identifier = reader.read_integer<std::uint32_t>();
  while (reader.get_remaining_size() > 0) {
    const auto key_type = reader.read_integer<KeyType>();
    const bool is_experimental = key_type == KeyType::experimental;
    if (!is_experimental && key_type != KeyType::plain_text) {
      return false;
    }
    const auto data = reader.read_bytes(is_experimental ? kExperimentalKeySize : kPlainTextKeySize);
    if (is_experimental || option.key_data.empty()) {
      option.key_type = key_type;
      option.key_data.assign(data.begin(), data.end());
    }
  }
  return !option.key_data.empty();
}

void write_fields(const MpSeq& option, ByteWriter& writer) {
  writer.write_integer<6>(option.sequence_number);
}
bool read_fields(MpSeq& option, ByteReader& reader) {
  option.sequence_number = reader.read_integer<std::uint64_t, 6>();
  return true;
}

void write_fields(const MpHmac& option, ByteWriter& writer) { writer.write_bytes(option.digest); }
bool read_fields(MpHmac& option, ByteReader& reader) {
  std::ranges::copy(reader.read_bytes(option.digest.size()), option.digest.begin());
  return true;
}

void write_fields(const MpRtt& option, ByteWriter& writer) {
  writer.write_integer<1>(static_cast<std::uint8_t>(option.type));
  writer.write_integer<4>(option.rtt_ms);
  writer.write_integer<4>(option.age_ms);
}
bool read_fields(MpRtt& option, ByteReader& reader) {
  option = {reader.read_integer<RttType>(), reader.read_integer<std::uint32_t>(),
            reader.read_integer<std::uint32_t>()};
  return option.type <= RttType::smoothed;
}

void write_fields(const MpAddAddress& option, ByteWriter& writer) {
  writer.write_integer<1>(option.address_id);
  writer.write_integer<4>(option.nonce);
  writer.write_bytes(get_ip_bytes(option.address));
  if (option.address.port != 0) {
    writer.write_integer<2>(option.address.port);
  }
}
bool read_fields(MpAddAddress& option, ByteReader& reader) {
  option.address_id = reader.read_integer<std::uint8_t>();
  option.nonce = reader.read_integer<std::uint32_t>();
  const bool is_ipv6 = reader.get_remaining_size() >= kIpv6Size;
  option.address.family = is_ipv6 ? AddressFamily::ipv6 : AddressFamily::ipv4;
  std::ranges::copy(reader.read_bytes(is_ipv6 ? kIpv6Size : kIpv4Size),
                    std::as_writable_bytes(std::span{option.address.ip}).begin());
  if (reader.get_remaining_size() > 0) {
    option.address.port = reader.read_integer<std::uint16_t>();
  }
  return true;
}

void write_fields(const MpRemoveAddress& option, ByteWriter& writer) {
  writer.write_integer<1>(option.address_id);
  writer.write_integer<4>(option.nonce);
}
bool read_fields(MpRemoveAddress& option, ByteReader& reader) {
  option = {reader.read_integer<std::uint8_t>(), reader.read_integer<std::uint32_t>()};
  return true;
}

void write_fields(const MpPriority& option, ByteWriter& writer) {
  writer.write_integer<1>(option.priority & kPriorityMask);
}
bool read_fields(MpPriority& option, ByteReader& reader) {
  option.priority = reader.read_integer<std::uint8_t>() & kPriorityMask;
  return true;
}

void write_fields(const MpClose& option, ByteWriter& writer) {
  write_vector(option.key_data, writer);
}
bool read_fields(MpClose& option, ByteReader& reader) {
  return read_key_data(option.key_data, reader);
}

void write_fields(const MpExperimental& option, ByteWriter& writer) {
  write_vector(option.data, writer);
}
bool read_fields(MpExperimental& option, ByteReader& reader) {
  return read_remainder(option.data, reader);
}

}  // namespace

std::span<const std::byte> get_ip_bytes(const SocketAddress& address) {
  const bool is_ipv6 = address.family == AddressFamily::ipv6;
  return std::as_bytes(std::span{address.ip}).first(is_ipv6 ? kIpv6Size : kIpv4Size);
}

void encode_option(const MultipathOption& option, ByteWriter& writer) {
  encode_suboption(OptionType::multipath, option, writer,
                   [](const auto& fields, ByteWriter& output) { write_fields(fields, output); });
}

std::optional<MultipathOption> decode_multipath_option(const Option& option) {
  return decode_suboption<MultipathOption>(
      OptionType::multipath, option,
      [](auto& fields, ByteReader& reader) { return read_fields(fields, reader); });
}

std::optional<std::uint64_t> find_datagram_sequence(const PacketView& packet) {
  if (!has_datagram(packet.header.type)) {
    return std::nullopt;
  }
  OptionReader reader{packet.options};
  while (const auto option = reader.read_option()) {
    if (const auto sequence = decode_mp_seq(*option)) {
      return sequence;
    }
  }
  return std::nullopt;
}

}  // namespace mpdgram::wire
