#include "core/crypto/aead.h"

#include <cassert>

#include <boost/endian/conversion.hpp>

#include "core/crypto/openssl_support.h"

namespace mpdgram::crypto {
namespace {

Nonce make_nonce(Cipher cipher, std::uint64_t counter) {
  Nonce nonce{};
  unsigned char* field = to_output_pointer(std::span{nonce}.last(sizeof(counter)));
  if (cipher == Cipher::aes_256_gcm) {
    boost::endian::store_big_u64(field, counter);
  } else {
    boost::endian::store_little_u64(field, counter);
  }
  return nonce;
}

}  // namespace

Aead::Implementation Aead::make_implementation(Cipher cipher, const Secret& key) {
#ifdef MPDGRAM_USE_IPSEC_MB
  if (const auto* functions = get_installed_gcm_functions();
      functions != nullptr && cipher == Cipher::aes_256_gcm) {
    return Implementation{std::in_place_type<IpsecMbGcm>, *functions, key};
  }
#endif
  return OpenSslAead{cipher, key};
}

Aead::Aead(Cipher cipher, const Secret& key)
    : implementation_(make_implementation(cipher, key)), cipher_(cipher) {}

void Aead::seal(std::uint64_t counter, ByteView associated_data,
                std::span<std::byte> message) const {
  assert(message.size() >= kTagSize);
  const Nonce nonce = make_nonce(cipher_, counter);
  std::visit([&](const auto& key) { key.seal(nonce, associated_data, message); }, implementation_);
}

bool Aead::open(std::uint64_t counter, ByteView associated_data,
                std::span<std::byte> message) const {
  if (message.size() < kTagSize) {
    return false;
  }
  const Nonce nonce = make_nonce(cipher_, counter);
  return std::visit([&](const auto& key) { return key.open(nonce, associated_data, message); },
                    implementation_);
}

void preload_ciphers() { const Aead aead{Cipher::aes_256_gcm, Secret{}}; }

}  // namespace mpdgram::crypto
