#pragma once

#include <variant>

#include "base/prefetch.h"
#include "core/crypto/openssl_aead.h"

#ifdef MPDGRAM_USE_IPSEC_MB
#include "core/crypto/ipsec_mb_gcm.h"
#endif

namespace mpdgram::crypto {

/// One key of a cipher, with the nonce encoding of Noise (revision 34, sections 12.3 and 12.4).
/// One thread at a time may use it. Sealing and opening do not allocate.
class Aead {
 public:
  Aead(Cipher cipher, const Secret& key);

  /// Encrypts `message` in place, except its last kTagSize bytes, which receive the tag. A
  /// `counter` must never be used twice with one key.
  void seal(std::uint64_t counter, ByteView associated_data, std::span<std::byte> message) const;
  /// Reverses seal. If it returns false, the content of `message` is unspecified.
  [[nodiscard]] bool open(std::uint64_t counter, ByteView associated_data,
                          std::span<std::byte> message) const;

  /// Reads no member, so it causes no cache miss of its own.
  void prefetch_key([[maybe_unused]] bool has_payload) const {
#ifdef MPDGRAM_USE_IPSEC_MB
    IpsecMbGcm::prefetch_key(&implementation_, has_payload);
#endif
    prefetch_object(cipher_);
  }

  [[nodiscard]] Cipher get_cipher() const { return cipher_; }

 private:
#ifdef MPDGRAM_USE_IPSEC_MB
  using Implementation = std::variant<IpsecMbGcm, OpenSslAead>;
#else
  using Implementation = std::variant<OpenSslAead>;
#endif
  [[nodiscard]] static Implementation make_implementation(Cipher cipher, const Secret& key);

  /// The attribute lets the following members share the last cache line of an aligned key.
  [[no_unique_address]] Implementation implementation_;
  Cipher cipher_;
};

/// Loads what the ciphers need from disk, which the first Aead would otherwise do.
void preload_ciphers();

}  // namespace mpdgram::crypto
