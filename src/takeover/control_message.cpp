#include "takeover/control_message.h"

#include <fmt/format.h>

#include "core/wire/base_schemas.h"
#include "core/wire/field_codec.h"

namespace mpdgram::takeover {

EncodedMessage encode_control_message(const ControlMessage& message) {
  return wire::encode_fields(message);
}

Result<ControlMessage, Unsupported> decode_control_message(Payload bytes) {
  Result<ControlMessage, Unsupported> message;
  if (const auto error = wire::decode_fields(bytes, *message)) {
    message = tl::unexpected{Unsupported{wire::ByteReader{bytes}.read_varint(), *error}};
  }
  return message;
}

std::string describe_unsupported(const Unsupported& answer, std::string_view peer_name) {
  return fmt::format(
      "{} runs mpdgram {}, and cannot decode a takeover message of type {} from mpdgram {}, "
      "because {}; upgrade the older program",
      peer_name, format_version(answer.software_version), answer.type,
      format_version(get_software_version()), wire::describe_error(answer.error));
}

}  // namespace mpdgram::takeover
