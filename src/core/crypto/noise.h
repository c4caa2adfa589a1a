#pragma once

// Noise_IK_25519_AESGCM_SHA256 and Noise_IK_25519_ChaChaPoly_SHA256 (Noise, revision 34):
//
//     <- s
//     ...
//     -> e, es, s, ss     the request
//     <- e, ee, se        the response
//
// A request can be replayed. The responder knows that the initiator is live only when it receives
// a packet under the resulting keys.

#include <optional>

#include "core/crypto/connection_secret.h"
#include "core/crypto/hash.h"
#include "core/crypto/key_pair.h"

namespace mpdgram::crypto {

/// Every `message` below is longer than its `payload` by exactly this much.
inline constexpr std::size_t kNoiseRequestOverhead = 2 * kKeySize + 2 * kTagSize;
inline constexpr std::size_t kNoiseResponseOverhead = kKeySize + kTagSize;

/// Noise's SymmetricState (section 5.2). In IK each cipher key is used once, with the nonce 0.
class NoiseSymmetricState {
 public:
  NoiseSymmetricState(Cipher cipher, ByteView prologue, const PublicKey& responder_key);

  void mix_hash(ByteView data);
  /// Mixes in the shared secret of the two keys. Returns false if `remote_key` is invalid.
  [[nodiscard]] bool mix_key(const KeyPair& local_key, const PublicKey& remote_key);
  void encrypt_and_hash(ByteView plaintext, std::span<std::byte> ciphertext);
  [[nodiscard]] bool decrypt_and_hash(ByteView ciphertext, std::span<std::byte> plaintext);
  [[nodiscard]] ConnectionSecret split_keys() const;

 private:
  Cipher cipher_;
  Digest hash_{};
  Secret chaining_key_;
  Secret cipher_key_;
};

class NoiseInitiator {
 public:
  NoiseInitiator(Cipher cipher, ByteView prologue, KeyPair static_key,
                 const PublicKey& responder_key, RandomSource& random);

  /// Call once. Returns false if the responder's key is invalid.
  [[nodiscard]] bool write_request(ByteView payload, std::span<std::byte> message);
  /// Returns nothing if `message` is not authentic; another one may then be tried.
  [[nodiscard]] std::optional<ConnectionSecret> read_response(ByteView message,
                                                              std::span<std::byte> payload) const;

 private:
  NoiseSymmetricState state_;
  KeyPair static_key_;
  KeyPair ephemeral_key_;
  PublicKey responder_key_;
};

class NoiseResponder {
 public:
  NoiseResponder(Cipher cipher, ByteView prologue, KeyPair static_key);

  /// Call once. Returns the initiator's static key, or nothing if `message` is not authentic.
  [[nodiscard]] std::optional<PublicKey> read_request(ByteView message,
                                                      std::span<std::byte> payload);
  /// Call once, after read_request has succeeded.
  [[nodiscard]] ConnectionSecret write_response(ByteView payload, std::span<std::byte> message,
                                                RandomSource& random);

 private:
  NoiseSymmetricState state_;
  KeyPair static_key_;
  PublicKey initiator_static_key_;
  PublicKey initiator_ephemeral_key_;
};

}  // namespace mpdgram::crypto
