#pragma once

#include <cstdint>

#include "core/crypto/secret.h"

namespace mpdgram::crypto {

/// The robot chooses the cipher of a connection. The values are on the wire.
enum class Cipher : std::uint8_t { aes_256_gcm, chacha20_poly1305 };

using Nonce = std::array<std::byte, 12>;

}  // namespace mpdgram::crypto
