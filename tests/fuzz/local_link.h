#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <cstdint>

#include "core/wire/byte_io.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::test {

/// Writes the next message of a fuzzer's `input` to `socket`, as a frame of an ipc::MessageStream.
/// The length 255 writes the rest of `input` without a frame.
inline void write_next_frame(wire::ByteReader& input, const io::FileDescriptor& socket) {
  const std::uint32_t length = input.read_integer<std::uint8_t>();
  if (length != UINT8_MAX) {
    ::send(socket.get(), &length, sizeof(length), MSG_NOSIGNAL);
  }
  const std::size_t remaining_size = input.get_remaining_size();
  const auto bytes = input.read_bytes(
      length == UINT8_MAX ? remaining_size : std::min<std::size_t>(length, remaining_size));
  ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

}  // namespace mpdgram::test
