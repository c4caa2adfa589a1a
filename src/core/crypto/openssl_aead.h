#pragma once

// The portable implementation behind Aead. `message` is the text followed by the tag.

#include "core/crypto/cipher.h"

namespace mpdgram::crypto {

void seal_with_openssl(Cipher cipher, const Secret& key, const Nonce& nonce,
                       ByteView associated_data, std::span<std::byte> message);

[[nodiscard]] bool open_with_openssl(Cipher cipher, const Secret& key, const Nonce& nonce,
                                     ByteView associated_data, std::span<std::byte> message);

}  // namespace mpdgram::crypto
