#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/redaction.h"
#include "mpdgram/keys.h"

namespace mpdgram::crypto {

inline constexpr std::size_t kKeyTextSize = 44;
using KeyBytes = std::array<std::byte, kKeySize>;

void wipe_text(std::string& text);
[[nodiscard]] std::string encode_base64(std::span<const std::byte> bytes);
/// Accepts only what encode_base64 returns. Not for secrets, of which it leaves copies.
[[nodiscard]] std::optional<std::vector<std::byte>> decode_base64(std::string_view text);
[[nodiscard]] std::string encode_key(const KeyBytes& key);
/// Accepts only the canonical encoding, so that each key has one text form.
[[nodiscard]] bool decode_key(std::string_view text, KeyBytes& key);

}  // namespace mpdgram::crypto
