#include "core/crypto/noise.h"

#include <algorithm>
#include <cassert>
#include <tuple>
#include <utility>
#include <vector>

#include "core/crypto/aead.h"
#include "core/crypto/openssl_support.h"

namespace mpdgram::crypto {
namespace {

constexpr std::size_t kEncryptedKeySize = kKeySize + kTagSize;
constexpr std::size_t kRequestPayloadOffset = kKeySize + kEncryptedKeySize;

/// Neither name is longer than a digest, so the initial hash is the name padded with zeros.
std::string_view get_protocol_name(Cipher cipher) {
  return cipher == Cipher::aes_256_gcm ? "Noise_IK_25519_AESGCM_SHA256"
                                       : "Noise_IK_25519_ChaChaPoly_SHA256";
}

/// Noise's HKDF with two outputs (section 4.3).
std::pair<Secret, Secret> derive_two_keys(const Secret& chaining_key, ByteView input) {
  const Secret extracted = compute_hmac(chaining_key.bytes, {input});
  const Secret first = compute_hmac(extracted.bytes, {std::array{std::byte{1}}});
  return {first, compute_hmac(extracted.bytes, {first.bytes, std::array{std::byte{2}}})};
}

void write_ephemeral_key(NoiseSymmetricState& state, const KeyPair& key,
                         std::span<std::byte> message) {
  std::ranges::copy(key.get_public_key().bytes, message.begin());
  state.mix_hash(message.first(kKeySize));
}

PublicKey read_ephemeral_key(NoiseSymmetricState& state, ByteView message) {
  PublicKey key;
  std::ranges::copy(message.first(kKeySize), key.bytes.begin());
  state.mix_hash(key.bytes);
  return key;
}

}  // namespace

NoiseSymmetricState::NoiseSymmetricState(Cipher cipher, ByteView prologue,
                                         const PublicKey& responder_key)
    : cipher_(cipher) {
  std::ranges::copy(to_bytes(get_protocol_name(cipher)), hash_.begin());
  chaining_key_.bytes = hash_;
  mix_hash(prologue);
  mix_hash(responder_key.bytes);
}

void NoiseSymmetricState::mix_hash(ByteView data) { hash_ = compute_sha256({hash_, data}); }

bool NoiseSymmetricState::mix_key(const KeyPair& local_key, const PublicKey& remote_key) {
  const auto shared_secret = local_key.compute_shared_secret(remote_key);
  if (!shared_secret) {
    return false;
  }
  std::tie(chaining_key_, cipher_key_) = derive_two_keys(chaining_key_, shared_secret->bytes);
  return true;
}

void NoiseSymmetricState::encrypt_and_hash(ByteView plaintext, std::span<std::byte> ciphertext) {
  assert(ciphertext.size() == plaintext.size() + kTagSize);
  std::ranges::copy(plaintext, ciphertext.begin());
  Aead{cipher_, cipher_key_}.seal(0, hash_, ciphertext);
  mix_hash(ciphertext);
}

bool NoiseSymmetricState::decrypt_and_hash(ByteView ciphertext, std::span<std::byte> plaintext) {
  assert(ciphertext.size() == plaintext.size() + kTagSize);
  std::vector<std::byte> buffer(ciphertext.begin(), ciphertext.end());
  const bool is_authentic = Aead{cipher_, cipher_key_}.open(0, hash_, buffer);
  if (is_authentic) {
    std::copy_n(buffer.begin(), plaintext.size(), plaintext.begin());
    mix_hash(ciphertext);
  }
  wipe_bytes(buffer);
  return is_authentic;
}

ConnectionSecret NoiseSymmetricState::split_keys() const {
  const auto [initiator_secret, responder_secret] = derive_two_keys(chaining_key_, {});
  return {cipher_, initiator_secret, responder_secret};
}

NoiseInitiator::NoiseInitiator(Cipher cipher, ByteView prologue, KeyPair static_key,
                               const PublicKey& responder_key, RandomSource& random)
    : state_(cipher, prologue, responder_key),
      static_key_(std::move(static_key)),
      ephemeral_key_(draw_private_key(random)),
      responder_key_(responder_key) {}

bool NoiseInitiator::write_request(ByteView payload, std::span<std::byte> message) {
  write_ephemeral_key(state_, ephemeral_key_, message);
  if (!state_.mix_key(ephemeral_key_, responder_key_)) {
    return false;
  }
  state_.encrypt_and_hash(static_key_.get_public_key().bytes,
                          message.subspan(kKeySize, kEncryptedKeySize));
  if (!state_.mix_key(static_key_, responder_key_)) {
    return false;
  }
  state_.encrypt_and_hash(payload, message.subspan(kRequestPayloadOffset));
  return true;
}

std::optional<ConnectionSecret> NoiseInitiator::read_response(ByteView message,
                                                              std::span<std::byte> payload) const {
  if (message.size() != payload.size() + kNoiseResponseOverhead) {
    return std::nullopt;
  }
  NoiseSymmetricState state = state_;
  const PublicKey remote_key = read_ephemeral_key(state, message);
  if (!state.mix_key(ephemeral_key_, remote_key) || !state.mix_key(static_key_, remote_key) ||
      !state.decrypt_and_hash(message.subspan(kKeySize), payload)) {
    return std::nullopt;
  }
  return state.split_keys();
}

NoiseResponder::NoiseResponder(Cipher cipher, ByteView prologue, KeyPair static_key)
    : state_(cipher, prologue, static_key.get_public_key()), static_key_(std::move(static_key)) {}

std::optional<PublicKey> NoiseResponder::read_request(ByteView message,
                                                      std::span<std::byte> payload) {
  if (message.size() != payload.size() + kNoiseRequestOverhead) {
    return std::nullopt;
  }
  initiator_ephemeral_key_ = read_ephemeral_key(state_, message);
  if (!state_.mix_key(static_key_, initiator_ephemeral_key_) ||
      !state_.decrypt_and_hash(message.subspan(kKeySize, kEncryptedKeySize),
                               initiator_static_key_.bytes) ||
      !state_.mix_key(static_key_, initiator_static_key_) ||
      !state_.decrypt_and_hash(message.subspan(kRequestPayloadOffset), payload)) {
    return std::nullopt;
  }
  return initiator_static_key_;
}

ConnectionSecret NoiseResponder::write_response(ByteView payload, std::span<std::byte> message,
                                                RandomSource& random) {
  const KeyPair ephemeral_key{draw_private_key(random)};
  write_ephemeral_key(state_, ephemeral_key, message);
  // read_request has rejected keys of small order.
  require_success(state_.mix_key(ephemeral_key, initiator_ephemeral_key_) &&
                      state_.mix_key(ephemeral_key, initiator_static_key_),
                  "X25519 with validated keys");
  state_.encrypt_and_hash(payload, message.subspan(kKeySize));
  return state_.split_keys();
}

}  // namespace mpdgram::crypto
