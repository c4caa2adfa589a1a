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
  return wire::deserialize_value<Message>(bytes);
}

template std::size_t get_encoded_size(const ClientMessage&);
template std::size_t get_encoded_size(const DaemonMessage&);
template void encode_message(const ClientMessage&, std::span<std::byte>);
template void encode_message(const DaemonMessage&, std::span<std::byte>);
template std::optional<ClientMessage> decode_message(std::span<const std::byte>);
template std::optional<DaemonMessage> decode_message(std::span<const std::byte>);

}  // namespace mpdgram::ipc
