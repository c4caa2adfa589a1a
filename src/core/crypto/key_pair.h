#pragma once

#include <memory>
#include <optional>

#include <openssl/types.h>

#include "base/random_source.h"
#include "core/crypto/secret.h"
#include "mpdgram/keys.h"

namespace mpdgram::crypto {

/// An X25519 key pair. Construction costs a scalar multiplication; copies share the result.
class KeyPair {
 public:
  explicit KeyPair(const PrivateKey& private_key);

  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }
  /// Returns nothing if `peer_key` has a small order, which would make the secret predictable.
  [[nodiscard]] std::optional<Secret> compute_shared_secret(const PublicKey& peer_key) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  PublicKey public_key_;
};

/// Returns true if compute_shared_secret rejects `key`, or anybody can sign for it.
[[nodiscard]] bool has_small_order(PublicKey key);

[[nodiscard]] PrivateKey draw_private_key(RandomSource& random);

}  // namespace mpdgram::crypto
