#include "runtime/ipc/message_codec.h"

#include "core/wire/field_codec.h"
#include "runtime/ipc/public_schemas.h"

namespace mpdgram::ipc {

template <typename Message>
std::size_t get_encoded_size(const Message& message) {
  return wire::get_fields_size(message);
}

template <typename Message>
void encode_message(const Message& message, std::span<std::byte> output) {
  wire::ByteWriter writer{output};
  wire::encode_fields(message, writer);
}

template <typename Message>
Result<Message, wire::DecodeError> decode_message(std::span<const std::byte> bytes) {
  return wire::decode_fields<Message>(bytes);
}

template std::size_t get_encoded_size(const ClientMessage&);
template void encode_message(const ClientMessage&, std::span<std::byte>);
template Result<ClientMessage, wire::DecodeError> decode_message(std::span<const std::byte>);

template std::size_t get_encoded_size(const DaemonMessage&);
template void encode_message(const DaemonMessage&, std::span<std::byte>);
template Result<DaemonMessage, wire::DecodeError> decode_message(std::span<const std::byte>);

template std::size_t get_encoded_size(const DaemonDescription&);
template void encode_message(const DaemonDescription&, std::span<std::byte>);
template Result<DaemonDescription, wire::DecodeError> decode_message(std::span<const std::byte>);

}  // namespace mpdgram::ipc
