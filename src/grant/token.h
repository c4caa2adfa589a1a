#pragma once

// A grant as a JSON Web Token (RFC 7519), signed with Ed25519 (RFC 8037) and nothing else.
// docs/reference/security.md lists the claims.

#include "base/grant.h"
#include "core/crypto/signature.h"
#include "mpdgram/result.h"

namespace mpdgram::grant {

inline constexpr std::size_t kMaxTokenSize = 1024;
inline constexpr std::string_view kDefaultAudience = "mpdgram";

/// The decoded header, claims and signature.
using TokenParts = std::array<std::string, 3>;

/// Accepts only what join_token returns, so that each token has one text.
[[nodiscard]] Result<TokenParts> split_token(std::string_view token);
[[nodiscard]] std::string join_token(const TokenParts& parts);

/// Ignores `grant.issuer_key`. Returns an error unless parse_token accepts the result.
[[nodiscard]] Result<std::string> sign_token(const Grant& grant, const crypto::SigningKey& key);
/// Checks neither the signature nor the time.
[[nodiscard]] Result<Grant> parse_token(std::string_view token);
[[nodiscard]] bool is_signed_by(std::string_view token, const PublicKey& issuer_key);

/// The names are "observer", "driver" and "supervisor".
[[nodiscard]] Result<PeerRole> parse_role(std::string_view name);
[[nodiscard]] std::string_view get_role_name(PeerRole role);

[[nodiscard]] bool matches_pattern(std::string_view pattern, std::string_view robot_name);
[[nodiscard]] bool covers_robot(const Grant& grant, std::string_view robot_name);
/// Returns a line for logs, with everything but the keys.
[[nodiscard]] std::string describe_grant(const Grant& grant);

}  // namespace mpdgram::grant
