#include "core/crypto/key_pair.h"

#include <algorithm>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include "core/crypto/openssl_support.h"

namespace mpdgram::crypto {

KeyPair::KeyPair(const PrivateKey& private_key)
    : key_(EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr,
                                        to_input_pointer(private_key.bytes), kKeySize),
           EVP_PKEY_free) {
  std::size_t size = kKeySize;
  require_success(key_ && EVP_PKEY_get_raw_public_key(
                              key_.get(), to_output_pointer(public_key_.bytes), &size) == 1,
                  "import an X25519 private key");
}

std::optional<Secret> KeyPair::compute_shared_secret(const PublicKey& peer_key) const {
  const OwnedPointer<EVP_PKEY, EVP_PKEY_free> peer{EVP_PKEY_new_raw_public_key(
      EVP_PKEY_X25519, nullptr, to_input_pointer(peer_key.bytes), kKeySize)};
  const OwnedPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context{
      EVP_PKEY_CTX_new(key_.get(), nullptr)};
  require_success(peer && context && EVP_PKEY_derive_init(context.get()) == 1 &&
                      EVP_PKEY_derive_set_peer_ex(context.get(), peer.get(), 0) == 1,
                  "start X25519");
  Secret secret;
  std::size_t size = kSecretSize;
  if (EVP_PKEY_derive(context.get(), to_output_pointer(secret.bytes), &size) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  return secret;
}

bool has_small_order(PublicKey key) {
  // Little-endian: 0, 1, the two coordinates of order 8 of X25519 and of Ed25519, p - 1, p and p
  // + 1.
  constexpr std::array<std::string_view, 9> kCoordinates{
      "0000000000000000000000000000000000000000000000000000000000000000",
      "0100000000000000000000000000000000000000000000000000000000000000",
      "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
      "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
      "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
      "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
      "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
      "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
      "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"};
  key.bytes.back() &= std::byte{0x7F};  // The top bit is unused, or a sign.
  return std::ranges::count(kCoordinates, fmt::format("{:02x}", fmt::join(key.bytes, ""))) > 0;
}

PrivateKey draw_private_key(RandomSource& random) {
  PrivateKey key;
  random.fill_bytes(key.bytes);
  return key;
}

}  // namespace mpdgram::crypto
