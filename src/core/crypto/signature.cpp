#include "core/crypto/signature.h"

#include <openssl/evp.h>
#include <openssl/pem.h>

#include "core/crypto/openssl_support.h"

namespace mpdgram::crypto {
namespace {

using OwnedKey = OwnedPointer<EVP_PKEY, EVP_PKEY_free>;
using OwnedBuffer = OwnedPointer<BIO, BIO_free>;
using SignatureContext = OwnedPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

OwnedKey import_signing_key(const SigningKey& key) {
  OwnedKey imported_key{EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr,
                                                     to_input_pointer(key.seed.bytes), kKeySize)};
  require_success(imported_key != nullptr, "import an Ed25519 private key");
  return imported_key;
}

}  // namespace

PublicKey derive_verifying_key(const SigningKey& key) {
  PublicKey public_key;
  std::size_t size = kKeySize;
  require_success(EVP_PKEY_get_raw_public_key(import_signing_key(key).get(),
                                              to_output_pointer(public_key.bytes), &size) == 1,
                  "derive an Ed25519 public key");
  return public_key;
}

Signature sign_message(const SigningKey& key, ByteView message) {
  const OwnedKey private_key = import_signing_key(key);
  const SignatureContext context{EVP_MD_CTX_new()};
  Signature signature{};
  std::size_t size = signature.size();
  require_success(
      context &&
          EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, private_key.get()) == 1 &&
          EVP_DigestSign(context.get(), to_output_pointer(signature), &size,
                         to_input_pointer(message), message.size()) == 1,
      "sign with Ed25519");
  return signature;
}

bool is_valid_signature(const PublicKey& key, ByteView message, const Signature& signature) {
  const OwnedKey public_key{EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr,
                                                        to_input_pointer(key.bytes), kKeySize)};
  const SignatureContext context{EVP_MD_CTX_new()};
  require_success(
      public_key && context &&
          EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, public_key.get()) == 1,
      "start an Ed25519 verification");
  const bool is_valid =
      EVP_DigestVerify(context.get(), to_input_pointer(signature), signature.size(),
                       to_input_pointer(message), message.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

std::string encode_pem(const SigningKey& key) {
  const OwnedBuffer buffer{BIO_new(BIO_s_secmem())};
  require_success(buffer && PEM_write_bio_PrivateKey(buffer.get(), import_signing_key(key).get(),
                                                     nullptr, nullptr, 0, nullptr, nullptr) == 1,
                  "encode an Ed25519 private key");
  std::string text(BIO_ctrl_pending(buffer.get()), '\0');
  BIO_read(buffer.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

std::optional<SigningKey> decode_pem(std::string_view text) {
  const OwnedBuffer buffer{BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))};
  const auto refuse_passphrase = [](char*, int, int, void*) { return -1; };
  const OwnedKey decoded{
      buffer ? PEM_read_bio_PrivateKey(buffer.get(), nullptr, refuse_passphrase, nullptr)
             : nullptr};
  SigningKey key;
  std::size_t size = kKeySize;
  const bool is_valid =
      decoded && EVP_PKEY_get_id(decoded.get()) == EVP_PKEY_ED25519 &&
      EVP_PKEY_get_raw_private_key(decoded.get(), to_output_pointer(key.seed.bytes), &size) == 1;
  ERR_clear_error();
  return is_valid ? std::optional{key} : std::nullopt;
}

}  // namespace mpdgram::crypto
