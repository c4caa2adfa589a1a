#pragma once

// Like load_private_key and save_private_key. No kind of key loads as another.

#include <filesystem>

#include "core/crypto/signature.h"

namespace mpdgram::api {

[[nodiscard]] Result<crypto::SigningKey> load_authority_key(const std::filesystem::path& path);
[[nodiscard]] Result<void> save_authority_key(const std::filesystem::path& path,
                                              const crypto::SigningKey& key);

/// An issuer's key signs grants. It is in PEM, which JWT libraries read.
[[nodiscard]] Result<crypto::SigningKey> load_issuer_key(const std::filesystem::path& path);
[[nodiscard]] Result<void> save_issuer_key(const std::filesystem::path& path,
                                           const crypto::SigningKey& key);

}  // namespace mpdgram::api
