#include "core/crypto/secret.h"

#include <openssl/crypto.h>

namespace mpdgram::crypto {

void wipe_bytes(std::span<std::byte> bytes) { OPENSSL_cleanse(bytes.data(), bytes.size()); }

bool is_equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace mpdgram::crypto
