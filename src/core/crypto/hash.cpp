// The static objects here are never freed, because an endpoint may be destroyed at any point of
// exit.

#include "core/crypto/hash.h"

#include <algorithm>
#include <string>

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <boost/endian/conversion.hpp>

#include "core/crypto/openssl_support.h"

namespace mpdgram::crypto {
namespace {

using MacContext = OwnedPointer<EVP_MAC_CTX, EVP_MAC_CTX_free>;

/// The context has a placeholder key, because OpenSSL copies only a context with a key.
MacContext make_hmac_context() {
  const OwnedPointer<EVP_MAC, EVP_MAC_free> algorithm{EVP_MAC_fetch(nullptr, "HMAC", nullptr)};
  require_success(algorithm != nullptr, "fetch HMAC");
  MacContext context{EVP_MAC_CTX_new(algorithm.get())};
  std::string digest_name = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  require_success(context && EVP_MAC_init(context.get(), to_input_pointer(Digest{}), sizeof(Digest),
                                          parameters.data()) == 1,
                  "create an HMAC context");
  return context;
}

}  // namespace

Digest compute_sha256(MessageParts message) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const OwnedPointer<EVP_MD_CTX, EVP_MD_CTX_free> context{EVP_MD_CTX_new()};
  require_success(context && EVP_DigestInit_ex2(context.get(), algorithm, nullptr) == 1,
                  "start SHA-256");
  for (const ByteView part : message) {
    require_success(EVP_DigestUpdate(context.get(), part.data(), part.size()) == 1,
                    "update SHA-256");
  }
  Digest digest;
  require_success(EVP_DigestFinal_ex(context.get(), to_output_pointer(digest), nullptr) == 1,
                  "finish SHA-256");
  return digest;
}

Secret compute_hmac(ByteView key, MessageParts message) {
  // Copying a context is cheaper than creating one, and reusing one would keep `key` in memory.
  static const EVP_MAC_CTX* const prototype = make_hmac_context().release();
  const MacContext context{EVP_MAC_CTX_dup(prototype)};
  require_success(
      context && EVP_MAC_init(context.get(), to_input_pointer(key), key.size(), nullptr) == 1,
      "start HMAC");
  for (const ByteView part : message) {
    require_success(EVP_MAC_update(context.get(), to_input_pointer(part), part.size()) == 1,
                    "update HMAC");
  }
  Secret output;
  std::size_t output_size = 0;
  require_success(
      EVP_MAC_final(context.get(), to_output_pointer(output.bytes), &output_size, kSecretSize) == 1,
      "finish HMAC");
  return output;
}

Tag compute_mac(const Secret& key, MessageParts message) {
  const Secret digest = compute_hmac(key.bytes, message);
  Tag tag;
  std::copy_n(digest.bytes.begin(), tag.size(), tag.begin());
  return tag;
}

Secret derive_secret(ByteView key, std::string_view label, std::uint64_t index) {
  constexpr std::array kBlockCounter{std::byte{1}};
  return compute_hmac(key, {to_bytes(label), to_big_endian(index), kBlockCounter});
}

std::array<std::byte, 8> to_big_endian(std::uint64_t value) {
  std::array<std::byte, 8> bytes{};
  boost::endian::store_big_u64(to_output_pointer(bytes), value);
  return bytes;
}

}  // namespace mpdgram::crypto
