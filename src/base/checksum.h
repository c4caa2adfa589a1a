#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include <boost/crc.hpp>

namespace mpdgram {

/// Returns the CRC-32 of `bytes`. It detects accidental changes only.
[[nodiscard]] inline std::uint32_t compute_checksum(std::span<const std::byte> bytes) {
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

[[nodiscard]] inline std::uint32_t compute_checksum(std::string_view text) {
  return compute_checksum(std::as_bytes(std::span{text}));
}

}  // namespace mpdgram
