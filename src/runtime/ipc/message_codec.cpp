#include "runtime/ipc/message_codec.h"

#include "core/wire/serializer.h"

namespace mpdgram::ipc {

template <typename Message>
std::size_t get_encoded_size(const Message& message) {
  return wire::get_serialized_size(message);
}

template <typename Message>
void encode_message(const Message& message, std::span<std::byte> output) {
  wire::ByteWriter writer{output};
  wire::serialize_value(message, writer);
}

template <typename Message>
std::optional<Message> decode_message(std::span<const std::byte> bytes) {
  // A request with an invalid priority is well-formed, and gets a refusal.
  const auto is_valid = []<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Message, DaemonMessage> && std::is_enum_v<Field> &&
                  requires { to_string(field); }) {
      return to_string(field) != "invalid";
    } else {
      return true;
    }
  };
  return wire::deserialize_value<Message>(bytes, is_valid);
}

template std::size_t get_encoded_size(const ClientMessage&);
template std::size_t get_encoded_size(const DaemonMessage&);
template void encode_message(const ClientMessage&, std::span<std::byte>);
template void encode_message(const DaemonMessage&, std::span<std::byte>);
template std::optional<ClientMessage> decode_message(std::span<const std::byte>);
template std::optional<DaemonMessage> decode_message(std::span<const std::byte>);

}  // namespace mpdgram::ipc
