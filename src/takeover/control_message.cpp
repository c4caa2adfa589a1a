#include "takeover/control_message.h"

#include <fmt/format.h>

#include "core/crypto/hash.h"
#include "core/wire/field_codec.h"

namespace mpdgram::takeover {
namespace {

std::uint64_t compute_id_digest(std::uint64_t id) {
  const crypto::Digest digest = crypto::compute_sha256({crypto::to_big_endian(id)});
  return wire::ByteReader{digest}.read_integer<std::uint64_t>();
}

}  // namespace

EncodedMessage encode_control_message(const ControlMessage& message) {
  return wire::encode_fields(message);
}

void append_control_message(const ControlMessage& message, BatchBuffer& batch) {
  wire::ByteWriter writer{batch.append_payload(wire::get_fields_size(message))};
  wire::encode_fields(message, writer);
}

Result<ControlMessage, Unsupported> decode_control_message(Payload bytes) {
  Result<ControlMessage, Unsupported> message;
  if (const auto error = wire::decode_fields(bytes, *message)) {
    message = tl::unexpected{Unsupported{wire::ByteReader{bytes}.read_varint(), *error}};
  }
  return message;
}

std::uint64_t get_lease_id_digest(LeaseId lease_id) {
  return compute_id_digest(static_cast<std::uint64_t>(lease_id));
}

std::uint64_t get_instance_digest(InstanceId instance) {
  return compute_id_digest(static_cast<std::uint64_t>(instance));
}

StreamId get_stream_id(std::string_view robot_name, InstanceId instance) {
  // FNV-1a. The low bits of a random `instance` keep the result random, within 8 encoded bytes.
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char character : robot_name) {
    hash = (hash ^ static_cast<std::uint8_t>(character)) * 0x100000001b3;
  }
  return StreamId{(hash ^ static_cast<std::uint64_t>(instance)) % (std::uint64_t{1} << 56U)};
}

void append_stream_datagram(const StreamHeader& header, Payload payload, BatchBuffer& batch) {
  const std::size_t header_size = wire::get_fields_size(header);
  wire::ByteWriter writer{batch.append_payload(1 + header_size + payload.size())};
  writer.write_integer<1>(header_size);
  wire::encode_fields(header, writer);
  writer.write_bytes(payload);
}

std::optional<StreamHeader> decode_stream_header(Payload relay_header) {
  StreamHeader header;
  if (relay_header.empty() || wire::decode_fields(relay_header.subspan(1), header)) {
    return std::nullopt;
  }
  return header;
}

std::string describe_unsupported(const Unsupported& answer, std::string_view peer_name) {
  return fmt::format(
      "{} runs mpdgram {}, and cannot decode a takeover message of type {} from mpdgram {}, "
      "because {}; upgrade the older program",
      peer_name, format_version(answer.software_version), answer.type,
      format_version(get_software_version()), wire::describe_error(answer.error));
}

}  // namespace mpdgram::takeover
