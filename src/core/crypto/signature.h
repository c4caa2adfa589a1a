#pragma once

// Ed25519 (RFC 8032), for the authority keys that sign gateway lists.

#include "core/crypto/secret.h"
#include "mpdgram/keys.h"

namespace mpdgram::crypto {

using Signature = std::array<std::byte, 64>;

/// An Ed25519 private key. Its public key has the type and the text form of an X25519 one.
struct SigningKey {
  PrivateKey seed;
};

[[nodiscard]] PublicKey derive_verifying_key(const SigningKey& key);
/// The same `key` and `message` always give the same signature.
[[nodiscard]] Signature sign_message(const SigningKey& key, ByteView message);
[[nodiscard]] bool is_valid_signature(const PublicKey& key, ByteView message,
                                      const Signature& signature);

}  // namespace mpdgram::crypto
