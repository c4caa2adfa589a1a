#pragma once

#include <string>
#include <string_view>

#include "mpdgram/keys.h"

namespace mpdgram::crypto {

inline constexpr std::size_t kKeyTextSize = 44;
/// Any 32 bytes are a valid key of either kind, so only this tells a private key from a public one.
inline constexpr std::string_view kPrivateKeyPrefix = "mpdgram-private-key:";
using KeyBytes = std::array<std::byte, kKeySize>;

void wipe_text(std::string& text);
[[nodiscard]] std::string encode_key(const KeyBytes& key);
/// Accepts only the canonical encoding, so that each key has one text form.
[[nodiscard]] bool decode_key(std::string_view text, KeyBytes& key);

}  // namespace mpdgram::crypto
