#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace mpdgram::crypto {

using ByteView = std::span<const std::byte>;

/// Overwrites `bytes` with zeros in a way that the compiler cannot omit.
void wipe_bytes(std::span<std::byte> bytes);

/// Compares in a time that depends only on the sizes.
[[nodiscard]] bool is_equal_in_constant_time(ByteView left, ByteView right);

inline constexpr std::size_t kSecretSize = 32;

/// 256 bits of key material. Every copy is wiped when it is destroyed.
struct Secret {
  std::array<std::byte, kSecretSize> bytes{};
  ~Secret() { wipe_bytes(bytes); }
};

inline constexpr std::size_t kTagSize = 16;
/// An AEAD tag or a truncated HMAC.
using Tag = std::array<std::byte, kTagSize>;

}  // namespace mpdgram::crypto
