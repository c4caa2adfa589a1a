#pragma once

#include <memory>

#include <openssl/types.h>

#include "core/crypto/cipher.h"

namespace mpdgram::crypto {

/// The portable implementation behind Aead. `message` is the text followed by the tag.
class OpenSslAead {
 public:
  OpenSslAead(Cipher cipher, const Secret& key);

  void seal(const Nonce& nonce, ByteView associated_data, std::span<std::byte> message) const;
  [[nodiscard]] bool open(const Nonce& nonce, ByteView associated_data,
                          std::span<std::byte> message) const;

 private:
  /// Holds the only copy of the key, and wipes it when it is freed.
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
};

}  // namespace mpdgram::crypto
