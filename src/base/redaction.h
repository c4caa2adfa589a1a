#pragma once

#include <string>
#include <string_view>

namespace mpdgram {

/// Any 32 bytes are a valid key of either kind, so only this tells a private key from a public one.
inline constexpr std::string_view kPrivateKeyPrefix = "mpdgram-private-key:";
/// Starts an authority's private key. What it adds is base64, which is redacted with the key.
inline constexpr std::string_view kAuthorityKeyPrefix = "mpdgram-private-key:authority/";

/// Returns `message` without the secret part of each private key that a user's input put into it.
[[nodiscard]] std::string redact_private_keys(std::string message);

}  // namespace mpdgram
