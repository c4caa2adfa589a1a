#include "core/crypto/ipsec_mb_gcm.h"

namespace mpdgram::crypto {

IpsecMbGcm::IpsecMbGcm(const GcmFunctions& functions, const Secret& key) : functions_(&functions) {
  functions.expand_key(key.bytes.data(), &key_data_);
}

void IpsecMbGcm::seal(const Nonce& nonce, ByteView associated_data,
                      std::span<std::byte> message) const {
  GcmContextData context;
  functions_->encrypt(&key_data_, &context, message.data(), message.data(),
                      message.size() - kTagSize, nonce.data(), associated_data.data(),
                      associated_data.size(), message.last(kTagSize).data(), kTagSize);
}

bool IpsecMbGcm::open(const Nonce& nonce, ByteView associated_data,
                      std::span<std::byte> message) const {
  GcmContextData context;
  // The library writes no tag if it rejects an argument, so the initial value must not match.
  Tag expected_tag{~message[message.size() - kTagSize]};
  functions_->decrypt(&key_data_, &context, message.data(), message.data(),
                      message.size() - kTagSize, nonce.data(), associated_data.data(),
                      associated_data.size(), expected_tag.data(), kTagSize);
  return is_equal_in_constant_time(expected_tag, message.last(kTagSize));
}

}  // namespace mpdgram::crypto
