#pragma once

#include "mpdgram/result.h"

namespace mpdgram::driver {

/// Fails if the host's OpenSSL configuration lacks an algorithm, whose first use would abort.
[[nodiscard]] Result<void> check_openssl_algorithms();

}  // namespace mpdgram::driver
