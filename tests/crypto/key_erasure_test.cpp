// Searches the memory that OpenSSL has allocated for keys whose owners are gone.

#include <algorithm>
#include <cstdlib>
#include <map>

#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include "core/crypto/openssl_aead.h"
#include "crypto/crypto_test_support.h"

namespace mpdgram::crypto {
namespace {

std::map<void*, std::size_t>& get_block_sizes() {
  static auto* const block_sizes = new std::map<void*, std::size_t>;
  return *block_sizes;
}

void* reallocate_block(void* previous, std::size_t size, const char* /*file*/, int /*line*/) {
  get_block_sizes().erase(previous);
  void* block = std::realloc(previous, size);
  get_block_sizes()[block] = size;
  return block;
}

/// Runs before the library initializes OpenSSL.
[[gnu::constructor(101)]] void install_openssl_allocator() {
  CRYPTO_set_mem_functions([](std::size_t size, const char* file,
                              int line) { return reallocate_block(nullptr, size, file, line); },
                           reallocate_block,
                           [](void* block, const char*, int) {
                             get_block_sizes().erase(block);
                             std::free(block);
                           });
}

bool is_in_openssl_memory(const Secret& key) {
  return std::ranges::any_of(get_block_sizes(), [&](const auto& entry) {
    const ByteView block{static_cast<const std::byte*>(entry.first), entry.second};
    return !std::ranges::search(block, key.bytes).empty();
  });
}

TEST(KeyErasureTest, NoContextKeepsKeyAfterItsOwner) {
  SeededRandomSource random{1};
  const Secret key = draw_secret(random);
  Bytes message(100);
  {
    const OpenSslAead aead{Cipher::chacha20_poly1305, key};
    aead.seal({}, {}, message);
    ASSERT_TRUE(is_in_openssl_memory(key));
  }
  OpenSslAead{Cipher::aes_256_gcm, key}.seal({}, {}, message);
  EXPECT_NE(compute_mac(key, {message}), Tag{});
  EXPECT_FALSE(is_in_openssl_memory(key));
}

}  // namespace
}  // namespace mpdgram::crypto
