#include "core/crypto/aead.h"

#include <cassert>

#include <boost/endian/conversion.hpp>

#include "core/crypto/openssl_aead.h"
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

Aead::Aead(Cipher cipher, const Secret& key) : cipher_(cipher), key_(key) {
#ifdef MPDGRAM_USE_IPSEC_MB
  if (cipher == Cipher::aes_256_gcm) {
    gcm_.set_key(key);
  }
#endif
}

void Aead::seal(std::uint64_t counter, ByteView associated_data,
                std::span<std::byte> message) const {
  assert(message.size() >= kTagSize);
  const Nonce nonce = make_nonce(cipher_, counter);
#ifdef MPDGRAM_USE_IPSEC_MB
  if (gcm_.has_key()) {
    gcm_.seal(nonce, associated_data, message);
    return;
  }
#endif
  seal_with_openssl(cipher_, key_, nonce, associated_data, message);
}

bool Aead::open(std::uint64_t counter, ByteView associated_data,
                std::span<std::byte> message) const {
  if (message.size() < kTagSize) {
    return false;
  }
  const Nonce nonce = make_nonce(cipher_, counter);
#ifdef MPDGRAM_USE_IPSEC_MB
  if (gcm_.has_key()) {
    return gcm_.open(nonce, associated_data, message);
  }
#endif
  return open_with_openssl(cipher_, key_, nonce, associated_data, message);
}

}  // namespace mpdgram::crypto
