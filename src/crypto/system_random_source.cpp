#include "crypto/system_random_source.h"

#include <openssl/rand.h>

#include "crypto/openssl_support.h"

namespace mpdgram::crypto {

void SystemRandomSource::fill_bytes(std::span<std::byte> output) {
  require_success(RAND_priv_bytes_ex(nullptr, to_output_pointer(output), output.size(), 0) == 1,
                  "generate random bytes");
}

}  // namespace mpdgram::crypto
