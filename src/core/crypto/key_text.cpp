#include "core/crypto/key_text.h"

#include <algorithm>

#include <openssl/evp.h>

#include "base/error.h"
#include "core/crypto/hash.h"
#include "core/crypto/key_pair.h"
#include "core/crypto/openssl_support.h"

namespace mpdgram {
namespace crypto {

void wipe_text(std::string& text) {
  text.resize(text.capacity());  // Erased characters remain beyond the size.
  wipe_bytes(std::as_writable_bytes(std::span{text}));
}

std::string encode_base64(std::span<const std::byte> bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), to_input_pointer(bytes),
                  static_cast<int>(bytes.size()));
  text.pop_back();
  return text;
}

std::optional<std::vector<std::byte>> decode_base64(std::string_view text) {
  std::vector<std::byte> bytes(text.size() / 4 * 3);
  if (text.size() % 4 != 0 ||
      EVP_DecodeBlock(to_output_pointer(bytes), to_input_pointer(to_bytes(text)),
                      static_cast<int>(text.size())) < 0) {
    return std::nullopt;
  }
  for (const std::string_view padding : {"=", "=="}) {
    if (text.ends_with(padding) && !bytes.empty()) {
      bytes.pop_back();
    }
  }
  return encode_base64(bytes) == text ? std::optional{std::move(bytes)} : std::nullopt;
}

std::string encode_key(const KeyBytes& key) { return encode_base64(key); }

bool decode_key(std::string_view text, KeyBytes& key) {
  std::array<std::byte, kKeySize + 1> padded_key{};
  if (text.size() != kKeyTextSize ||
      EVP_DecodeBlock(to_output_pointer(padded_key), to_input_pointer(to_bytes(text)),
                      kKeyTextSize) < 0) {
    return false;
  }
  std::copy_n(padded_key.begin(), kKeySize, key.begin());
  wipe_bytes(padded_key);
  std::string canonical_text = encode_key(key);
  const bool is_canonical = canonical_text == text;
  wipe_text(canonical_text);
  return is_canonical;
}

}  // namespace crypto

PublicKey derive_public_key(const PrivateKey& key) { return crypto::KeyPair{key}.get_public_key(); }

std::string to_string(const PublicKey& key) { return crypto::encode_key(key.bytes); }

Result<PublicKey> parse_public_key(std::string_view text) {
  if (text.starts_with(kPrivateKeyPrefix)) {
    return make_error(
        ErrorCode::invalid_key,
        "expected a public key, but found a private key; 'mpdgram keygen --public FILE' prints the "
        "public one");
  }
  PublicKey key;
  if (!crypto::decode_key(text, key.bytes)) {
    return make_error(
        ErrorCode::invalid_key,
        "invalid public key of {} characters: expected {} characters of base64 ending in '='",
        text.size(), crypto::kKeyTextSize);
  }
  return key;
}

}  // namespace mpdgram
