#pragma once

// Unsigned LEB128: 7 bits per byte, least significant first.

#include <cstddef>
#include <cstdint>
#include <vector>

#include "core/wire/byte_io.h"

namespace mpdgram::log {

inline void append_varint(std::vector<std::byte>& output, std::uint64_t value) {
  for (; value >= 0x80U; value >>= 7U) {
    output.push_back(static_cast<std::byte>(value | 0x80U));
  }
  output.push_back(static_cast<std::byte>(value));
}

/// Reads at most 10 bytes. Bits beyond the 64th are ignored.
inline std::uint64_t read_varint(wire::ByteReader& reader) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const auto byte = reader.read_integer<std::uint64_t, 1>();
    value |= (byte & 0x7FU) << shift;
    if (byte < 0x80U) {
      break;
    }
  }
  return value;
}

}  // namespace mpdgram::log
