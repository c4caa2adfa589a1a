#include "runtime/driver/openssl_check.h"

#include <string_view>
#include <vector>

#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include "base/error.h"
#include "core/crypto/openssl_support.h"

namespace mpdgram::driver {
namespace {

template <auto FetchFunction, auto FreeFunction>
void check_algorithm(const char* name, std::vector<std::string_view>& missing_names) {
  auto* const algorithm = FetchFunction(nullptr, name, nullptr);
  if (algorithm == nullptr) {
    missing_names.emplace_back(name);
  }
  FreeFunction(algorithm);
}

}  // namespace

Result<void> check_openssl_algorithms() {
  std::vector<std::string_view> missing_names;
  check_algorithm<EVP_KEYEXCH_fetch, EVP_KEYEXCH_free>("X25519", missing_names);
  check_algorithm<EVP_SIGNATURE_fetch, EVP_SIGNATURE_free>("ED25519", missing_names);
  check_algorithm<EVP_MD_fetch, EVP_MD_free>("SHA256", missing_names);
  check_algorithm<EVP_MAC_fetch, EVP_MAC_free>("HMAC", missing_names);
  check_algorithm<EVP_CIPHER_fetch, EVP_CIPHER_free>("AES-256-GCM", missing_names);
  check_algorithm<EVP_CIPHER_fetch, EVP_CIPHER_free>("ChaCha20-Poly1305", missing_names);
  if (unsigned char byte = 0; RAND_priv_bytes(&byte, 1) != 1) {
    missing_names.emplace_back("a random number generator");
  }
  if (missing_names.empty()) {
    return {};
  }
  ERR_clear_error();
  return make_error(
      ErrorCode::system,
      "OpenSSL does not provide {}; its configuration (openssl.cnf, or the file that "
      "OPENSSL_CONF names) must enable the default provider, and not require fips=yes",
      fmt::join(missing_names, ", "));
}

}  // namespace mpdgram::driver
