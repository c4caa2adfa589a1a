#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <cstdint>

#include "core/wire/byte_io.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/ipc/message_codec.h"

namespace mpdgram::test {

/// Writes the next part of a fuzzer's `input` to the `socket` of an ipc::MessageStream: as a
/// frame, or without one.
inline void write_next_part(wire::ByteReader& input, const io::FileDescriptor& socket) {
  const std::size_t selector = input.read_integer<std::uint8_t>();
  const Payload bytes = input.read_bytes(std::min(selector % 96, input.get_remaining_size()));
  if (const auto length = static_cast<std::uint32_t>(bytes.size()); selector < 248) {
    ::send(socket.get(), &length, sizeof(length), MSG_NOSIGNAL);
  }
  ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

}  // namespace mpdgram::test
