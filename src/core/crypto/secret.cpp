#include "core/crypto/secret.h"

#include <openssl/crypto.h>

namespace mpdgram::crypto {
namespace {

/// At its first use, OpenSSL registers an exit handler that makes it unusable for the destructors
/// of older static objects, and for other threads. Only that first use can opt out, so this runs
/// before the application's code. It is in this file because every user of the module links it.
[[gnu::constructor(200)]] void disable_openssl_exit_handler() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

}  // namespace

void wipe_bytes(std::span<std::byte> bytes) { OPENSSL_cleanse(bytes.data(), bytes.size()); }

bool is_equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace mpdgram::crypto
