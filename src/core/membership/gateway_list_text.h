#pragma once

// A gateway list as the text file that people edit. The signature covers what the lines state, and
// not their order, comments, white space or line endings.
//
//     version 7
//     fleet NAME
//     PUBLIC_KEY@HOST:PORT zone=NAME region=NAME weight=NUMBER
//     revoked PUBLIC_KEY
//     revoked-authority PUBLIC_KEY
//     signature AUTHORITY_PUBLIC_KEY VERSION BASE64

#include <string_view>
#include <utility>

#include "core/membership/signed_list.h"

namespace mpdgram::membership {

inline constexpr std::size_t kMaxListTextSize = 1 << 20;
/// sign_list_text accepts a greater version only as the successor of a signed one, so the versions
/// cannot run out.
inline constexpr std::uint64_t kMaxChosenVersion = INT64_MAX;

enum class UnknownFieldPolicy : std::uint8_t { reject, accept };

/// Returns the first word of `line`, and the text after it.
[[nodiscard]] std::pair<std::string_view, std::string_view> split_keyword(std::string_view line);

// The error messages of both functions start with `source_name`.

[[nodiscard]] Result<SignedList> parse_signed_list(std::string_view text,
                                                   std::string_view source_name);
/// Returns `text` with a current signature line. If the list has changed since its last signature,
/// and its version has not, it also increments that.
[[nodiscard]] Result<std::string> sign_list_text(
    std::string_view text, std::string_view source_name, const crypto::SigningKey& key,
    UnknownFieldPolicy unknown_field_policy = UnknownFieldPolicy::reject);

}  // namespace mpdgram::membership
