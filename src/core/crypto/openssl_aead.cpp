#include "core/crypto/openssl_aead.h"

#include <openssl/evp.h>

#include "core/crypto/openssl_support.h"

namespace mpdgram::crypto {
namespace {

enum class Operation { decrypt = 0, encrypt = 1 };

/// Transforms `text` in place, after which only the tag remains to be done.
void transform_text(EVP_CIPHER_CTX* context, Operation operation, const Nonce& nonce,
                    ByteView associated_data, std::span<std::byte> text) {
  const auto update_cipher = [context](unsigned char* output, ByteView input) {
    int output_size = 0;
    return input.empty() || EVP_CipherUpdate(context, output, &output_size, to_input_pointer(input),
                                             static_cast<int>(input.size())) == 1;
  };
  require_success(EVP_CipherInit_ex2(context, nullptr, nullptr, to_input_pointer(nonce),
                                     static_cast<int>(operation), nullptr) == 1 &&
                      update_cipher(nullptr, associated_data) &&
                      update_cipher(to_output_pointer(text), text),
                  "apply the cipher");
}

}  // namespace

OpenSslAead::OpenSslAead(Cipher cipher, const Secret& key)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  const EVP_CIPHER* algorithm =
      cipher == Cipher::aes_256_gcm ? EVP_aes_256_gcm() : EVP_chacha20_poly1305();
  require_success(
      context_ && EVP_EncryptInit_ex2(context_.get(), algorithm, to_input_pointer(key.bytes),
                                      nullptr, nullptr) == 1,
      "create a cipher context");
}

void OpenSslAead::seal(const Nonce& nonce, ByteView associated_data,
                       std::span<std::byte> message) const {
  EVP_CIPHER_CTX* context = context_.get();
  transform_text(context, Operation::encrypt, nonce, associated_data,
                 message.first(message.size() - kTagSize));
  unsigned char* tag = to_output_pointer(message.last(kTagSize));
  int output_size = 0;
  require_success(EVP_CipherFinal_ex(context, tag, &output_size) == 1 &&
                      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1,
                  "compute the tag");
}

bool OpenSslAead::open(const Nonce& nonce, ByteView associated_data,
                       std::span<std::byte> message) const {
  EVP_CIPHER_CTX* context = context_.get();
  transform_text(context, Operation::decrypt, nonce, associated_data,
                 message.first(message.size() - kTagSize));
  unsigned char* tag = to_output_pointer(message.last(kTagSize));
  require_success(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1,
                  "set the tag");
  int output_size = 0;
  return EVP_CipherFinal_ex(context, tag, &output_size) == 1;
}

}  // namespace mpdgram::crypto
