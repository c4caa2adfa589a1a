#include "runtime/driver/system_random_source.h"

#include <openssl/rand.h>

#include "core/crypto/openssl_support.h"

namespace mpdgram::driver {

void SystemRandomSource::fill_bytes(std::span<std::byte> output) {
  crypto::require_success(
      RAND_priv_bytes_ex(nullptr, crypto::to_output_pointer(output), output.size(), 0) == 1,
      "generate random bytes");
}

}  // namespace mpdgram::driver
