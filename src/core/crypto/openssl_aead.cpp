#include "core/crypto/openssl_aead.h"

#include <openssl/evp.h>

#include "core/crypto/openssl_support.h"

namespace mpdgram::crypto {
namespace {

using CipherContext = OwnedPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;
enum class Operation { decrypt = 0, encrypt = 1 };

CipherContext make_context(const EVP_CIPHER* algorithm) {
  CipherContext context{EVP_CIPHER_CTX_new()};
  require_success(
      context && EVP_EncryptInit_ex2(context.get(), algorithm, nullptr, nullptr, nullptr) == 1,
      "create a cipher context");
  return context;
}

/// With thousands of keys, setting the key of one context for each packet is faster than a context
/// per key, which misses the cache (journal/packet-protection.md).
EVP_CIPHER_CTX* get_context(Cipher cipher) {
  if (cipher == Cipher::aes_256_gcm) {
    thread_local const CipherContext aes_context = make_context(EVP_aes_256_gcm());
    return aes_context.get();
  }
  thread_local const CipherContext chacha_context = make_context(EVP_chacha20_poly1305());
  return chacha_context.get();
}

/// Transforms `text` in place, and returns the context, in which only the tag remains to be done.
EVP_CIPHER_CTX* transform_text(Operation operation, Cipher cipher, const Secret& key,
                               const Nonce& nonce, ByteView associated_data,
                               std::span<std::byte> text) {
  EVP_CIPHER_CTX* context = get_context(cipher);
  const auto update_cipher = [context](unsigned char* output, ByteView input) {
    int output_size = 0;
    return input.empty() || EVP_CipherUpdate(context, output, &output_size, to_input_pointer(input),
                                             static_cast<int>(input.size())) == 1;
  };
  require_success(
      EVP_CipherInit_ex2(context, nullptr, to_input_pointer(key.bytes), to_input_pointer(nonce),
                         static_cast<int>(operation), nullptr) == 1 &&
          update_cipher(nullptr, associated_data) && update_cipher(to_output_pointer(text), text),
      "apply the cipher");
  return context;
}

}  // namespace

void seal_with_openssl(Cipher cipher, const Secret& key, const Nonce& nonce,
                       ByteView associated_data, std::span<std::byte> message) {
  EVP_CIPHER_CTX* context = transform_text(Operation::encrypt, cipher, key, nonce, associated_data,
                                           message.first(message.size() - kTagSize));
  unsigned char* tag = to_output_pointer(message.last(kTagSize));
  int output_size = 0;
  require_success(EVP_CipherFinal_ex(context, tag, &output_size) == 1 &&
                      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1,
                  "compute the tag");
}

bool open_with_openssl(Cipher cipher, const Secret& key, const Nonce& nonce,
                       ByteView associated_data, std::span<std::byte> message) {
  EVP_CIPHER_CTX* context = transform_text(Operation::decrypt, cipher, key, nonce, associated_data,
                                           message.first(message.size() - kTagSize));
  unsigned char* tag = to_output_pointer(message.last(kTagSize));
  require_success(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1,
                  "set the tag");
  int output_size = 0;
  return EVP_CipherFinal_ex(context, tag, &output_size) == 1;
}

}  // namespace mpdgram::crypto
