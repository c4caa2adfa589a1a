#pragma once

// Like load_private_key and save_private_key. Neither kind of key loads as the other.

#include <filesystem>

#include "core/crypto/signature.h"

namespace mpdgram::api {

[[nodiscard]] Result<crypto::SigningKey> load_authority_key(const std::filesystem::path& path);
[[nodiscard]] Result<void> save_authority_key(const std::filesystem::path& path,
                                              const crypto::SigningKey& key);

}  // namespace mpdgram::api
