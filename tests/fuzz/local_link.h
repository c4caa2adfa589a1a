#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/wire/serializer.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/ipc/message_codec.h"

namespace mpdgram::test {

/// Returns the encoding of the message that starts with `bytes`, and continues with zeros. Random
/// bytes rarely have the exact length of a message.
template <typename Message>
std::vector<std::byte> complete_message(Payload bytes) {
  std::vector<std::byte> padded{bytes.begin(), bytes.end()};
  padded.resize(bytes.size() + 256);
  Message message;
  wire::Deserializer{Payload{padded}, [](const auto& /*field*/) { return true; }}.read_value(
      message);
  std::vector<std::byte> encoded(ipc::get_encoded_size(message));
  ipc::encode_message(message, encoded);
  return encoded;
}

/// Writes the next part of a fuzzer's `input` to the `socket` of an ipc::MessageStream: as a
/// completed message, as a frame, or without a frame.
template <typename Message>
void write_next_part(wire::ByteReader& input, const io::FileDescriptor& socket) {
  const std::size_t selector = input.read_integer<std::uint8_t>();
  const Payload part = input.read_bytes(std::min(selector % 96, input.get_remaining_size()));
  const std::vector<std::byte> bytes =
      selector < 192 ? complete_message<Message>(part) : std::vector(part.begin(), part.end());
  if (const auto length = static_cast<std::uint32_t>(bytes.size()); selector < 248) {
    ::send(socket.get(), &length, sizeof(length), MSG_NOSIGNAL);
  }
  ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

}  // namespace mpdgram::test
