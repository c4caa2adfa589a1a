// Stands for another release of ipsec-mb. It computes AES-GCM with OpenSSL, fills KEY_DATA_SIZE and
// CONTEXT_SIZE bytes of the caller's structures, and XORs TAG_ERROR into each tag.

#include <cstdint>
#include <cstring>
#include <vector>

#include <openssl/evp.h>

namespace {

constexpr std::size_t kKeySize = 32;
using Byte = unsigned char;

}  // namespace

// NOLINTBEGIN(readability-function-size): the parameters are those of ipsec-mb.
extern "C" {

void aes_gcm_pre_256_sse(const Byte* key, Byte* key_data) {
  std::memset(key_data, 1, KEY_DATA_SIZE);
  std::memcpy(key_data + KEY_DATA_SIZE - kKeySize, key, kKeySize);
}

void aes_gcm_enc_256_sse(const Byte* key_data, Byte* context, Byte* output, const Byte* input,
                         std::uint64_t size, const Byte* nonce, const Byte* header,
                         std::uint64_t header_size, Byte* tag, std::uint64_t tag_size) {
  std::memset(context, 1, CONTEXT_SIZE);
  EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
  int output_size = 0;
  EVP_EncryptInit_ex2(cipher, EVP_aes_256_gcm(), key_data + KEY_DATA_SIZE - kKeySize, nonce,
                      nullptr);
  EVP_EncryptUpdate(cipher, nullptr, &output_size, header, static_cast<int>(header_size));
  EVP_EncryptUpdate(cipher, output, &output_size, input, static_cast<int>(size));
  EVP_EncryptFinal_ex(cipher, tag, &output_size);
  EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, static_cast<int>(tag_size), tag);
  EVP_CIPHER_CTX_free(cipher);
  *tag ^= TAG_ERROR;
}

void aes_gcm_dec_256_sse(const Byte* key_data, Byte* context, Byte* output, const Byte* input,
                         std::uint64_t size, const Byte* nonce, const Byte* header,
                         std::uint64_t header_size, Byte* tag, std::uint64_t tag_size) {
  // Counter mode is its own inverse. The second pass yields the tag of `input`.
  aes_gcm_enc_256_sse(key_data, context, output, input, size, nonce, header, header_size, tag,
                      tag_size);
  std::vector<Byte> text(output, output + size);
  aes_gcm_enc_256_sse(key_data, context, text.data(), text.data(), size, nonce, header, header_size,
                      tag, tag_size);
}

}  // extern "C"
// NOLINTEND(readability-function-size)
