#pragma once

// SHA-256 and HMAC-SHA256. A message is the concatenation of its parts.

#include <cstdint>
#include <initializer_list>
#include <string_view>

#include "core/crypto/secret.h"

namespace mpdgram::crypto {

using Digest = std::array<std::byte, 32>;
using MessageParts = std::initializer_list<ByteView>;

[[nodiscard]] Digest compute_sha256(MessageParts message);
/// `key` must not be empty.
[[nodiscard]] Secret compute_hmac(ByteView key, MessageParts message);
/// Returns the first 128 bits of the HMAC.
[[nodiscard]] Tag compute_mac(const Secret& key, MessageParts message);

/// HKDF-Expand (RFC 5869) of one block. The info is `label`, then `index` as 8 big-endian bytes.
[[nodiscard]] Secret derive_secret(ByteView key, std::string_view label, std::uint64_t index = 0);

[[nodiscard]] inline ByteView to_bytes(std::string_view text) {
  return std::as_bytes(std::span{text});
}
[[nodiscard]] std::array<std::byte, 8> to_big_endian(std::uint64_t value);

}  // namespace mpdgram::crypto
