#pragma once

// Ed25519 (RFC 8032), for the keys that sign gateway lists, grants and delegations.

#include <optional>
#include <string>
#include <string_view>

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

/// These use unencrypted PKCS #8 (RFC 8410).
[[nodiscard]] std::string encode_pem(const SigningKey& key);
[[nodiscard]] std::optional<SigningKey> decode_pem(std::string_view text);

}  // namespace mpdgram::crypto
