#include "grant/token.h"

#include <algorithm>
#include <cmath>

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/peer_name.h"
#include "base/quote.h"
#include "core/crypto/hash.h"

namespace mpdgram::grant {
namespace {

using nlohmann::json;

constexpr std::string_view kAlgorithm = "EdDSA";
constexpr std::array kRoles{PeerRole::observer, PeerRole::operator_station, PeerRole::supervisor};
/// The year 2200. A time in milliseconds exceeds it, and would otherwise never expire.
constexpr double kMaxSeconds = 7'258'118'400;

std::string encode_part(const std::string& bytes) { return absl::WebSafeBase64Escape(bytes); }

/// Returns null if `object` lacks the member.
const json& get_member(const json& object, const char* name) {
  static const json null_value;
  const auto member = object.find(name);
  return member != object.end() ? *member : null_value;
}

Result<std::string> read_text(const json& object, const char* name) {
  if (const json& value = get_member(object, name); value.is_string()) {
    return value.get<std::string>();
  }
  return make_error("\"{}\" must be a string", name);
}

/// A single string stands for an array of one (RFC 7519 section 4.1.3).
Result<std::vector<std::string>> read_texts(const json& object, const char* name) {
  const json& value = get_member(object, name);
  const json array = value.is_string() ? json::array({value}) : value;
  if (!array.is_array() || array.empty() || !std::ranges::all_of(array, &json::is_string)) {
    return make_error("\"{}\" must be a string, or an array of at least one", name);
  }
  return array.get<std::vector<std::string>>();
}

Result<PublicKey> read_key(const json& object, const char* name) {
  return read_text(object, name).and_then([name](const std::string& text) -> Result<PublicKey> {
    const auto key = parse_public_key(text);
    return key ? key : make_error("\"{}\": {}", name, key.error().message);
  });
}

Result<GrantTime> read_time(const json& object, const char* name) {
  const json& value = get_member(object, name);
  if (!value.is_number() || value.get<double>() < 0 || value.get<double>() > kMaxSeconds) {
    return make_error("\"{}\" must be a number of seconds since 1970", name);
  }
  return GrantTime{std::chrono::milliseconds{std::llround(value.get<double>() * 1000)}};
}

Result<GrantTime> read_start_time(const json& claims) {
  if (claims.contains("nbf")) {
    return read_time(claims, "nbf");
  }
  return claims.contains("iat") ? read_time(claims, "iat") : GrantTime{};
}

Result<void> check_names(const Grant& grant) {
  if (!is_peer_name(grant.name)) {
    return make_error(
        "the name {} must have 1 to {} ASCII letters, digits or any of \"{}\", or be an e-mail "
        "address of that length",
        quote_text(grant.name), kMaxPeerNameSize, kPeerNameSymbols);
  }
  for (const std::string& pattern : grant.robot_patterns) {
    std::string name = pattern;
    std::ranges::replace(name, '*', 'x');
    if (!is_peer_name(name)) {
      return make_error("the pattern {} must be a robot's name, with \"*\" for any text",
                        quote_text(pattern));
    }
  }
  return {};
}

Result<Grant> read_grant(const json& header, const json& claims) {
  if (!header.is_object() || !claims.is_object()) {
    return make_error("the header and the claims must be JSON objects");
  }
  if (read_text(header, "alg").value_or("") != kAlgorithm || header.contains("crit")) {
    return make_error(R"(the header must have "alg": "{}", and no "crit")", kAlgorithm);
  }
  const auto issuer_key = read_key(header, "kid");
  const auto name = read_text(claims, "sub");
  const auto role = read_text(claims, "role").and_then(parse_role);
  const auto patterns = read_texts(claims, "robots");
  const auto holder_key = read_key(claims, "key");
  const auto audiences = read_texts(claims, "aud");
  const auto start_time = read_start_time(claims);
  const auto expiry_time = read_time(claims, "exp");
  return check_all(issuer_key, name, role, patterns, holder_key, audiences, start_time, expiry_time)
      .and_then([&] {
        Grant grant{*name,       *role,      *patterns,   *holder_key,
                    *issuer_key, *audiences, *start_time, *expiry_time};
        return check_names(grant).map([&] { return grant; });
      });
}

std::int64_t to_seconds(GrantTime time) {
  return std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
}

}  // namespace

Result<TokenParts> split_token(std::string_view token) {
  if (token.size() > kMaxTokenSize) {
    return make_error("the token has {} characters, but the limit is {}", token.size(),
                      kMaxTokenSize);
  }
  const std::vector<std::string> texts = absl::StrSplit(std::string{token}, '.');
  TokenParts parts;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    if (texts.size() != parts.size() || !absl::WebSafeBase64Unescape(texts[index], &parts[index]) ||
        encode_part(parts[index]) != texts[index]) {
      return make_error("expected a JSON Web Token: three parts of base64url, joined by dots");
    }
  }
  return parts;
}

std::string join_token(const TokenParts& parts) {
  return fmt::format("{}.{}.{}", encode_part(parts[0]), encode_part(parts[1]),
                     encode_part(parts[2]));
}

Result<std::string> sign_token(const Grant& grant, const crypto::SigningKey& key) {
  const json header{
      {"alg", kAlgorithm}, {"typ", "JWT"}, {"kid", to_string(crypto::derive_verifying_key(key))}};
  const json claims{
      {"sub", grant.name},
      {"role", get_role_name(grant.role)},
      {"robots", grant.robot_patterns},
      {"key", to_string(grant.holder_key)},
      {"aud", grant.audiences.size() == 1 ? json(grant.audiences.front()) : json(grant.audiences)},
      {"nbf", to_seconds(grant.start_time)},
      {"exp", to_seconds(grant.expiry_time)}};
  const std::string message =
      fmt::format("{}.{}", encode_part(header.dump()),
                  encode_part(claims.dump(-1, ' ', false, json::error_handler_t::replace)));
  const crypto::Signature signature = crypto::sign_message(key, crypto::to_bytes(message));
  std::string token =
      fmt::format("{}.{}", message,
                  encode_part({reinterpret_cast<const char*>(signature.data()), signature.size()}));
  return parse_token(token).map([&](const Grant& /*parsed*/) { return token; });
}

Result<Grant> parse_token(std::string_view token) {
  auto grant = split_token(token).and_then([](const TokenParts& parts) {
    return read_grant(json::parse(parts[0], nullptr, false), json::parse(parts[1], nullptr, false));
  });
  return grant ? grant : make_error("invalid grant: {}", grant.error().message);
}

bool is_signed_by(std::string_view token, const PublicKey& issuer_key) {
  const auto parts = split_token(token);
  crypto::Signature signature{};
  if (!parts || parts->back().size() != signature.size()) {
    return false;
  }
  std::ranges::copy(crypto::to_bytes(parts->back()), signature.begin());
  return crypto::is_valid_signature(issuer_key, crypto::to_bytes(token.substr(0, token.rfind('.'))),
                                    signature);
}

Result<PeerRole> parse_role(std::string_view name) {
  const auto* const role = std::ranges::find(kRoles, name, get_role_name);
  if (role == kRoles.end()) {
    return make_error("the role {} must be observer, driver or supervisor", quote_text(name));
  }
  return *role;
}

std::string_view get_role_name(PeerRole role) {
  constexpr std::array<std::string_view, 4> kNames{"robot", "driver", "supervisor", "observer"};
  return kNames.at(static_cast<std::size_t>(role));
}

bool matches_pattern(std::string_view pattern, std::string_view robot_name) {
  const std::size_t first_wildcard = pattern.find('*');
  if (first_wildcard == std::string_view::npos) {
    return pattern == robot_name;
  }
  if (!robot_name.starts_with(pattern.substr(0, first_wildcard))) {
    return false;
  }
  robot_name.remove_prefix(first_wildcard);
  pattern.remove_prefix(first_wildcard + 1);
  // The earliest match of each text between two wildcards leaves the most for the others.
  for (std::size_t size = 0; (size = pattern.find('*')) != std::string_view::npos;) {
    const std::size_t offset = robot_name.find(pattern.substr(0, size));
    if (offset == std::string_view::npos) {
      return false;
    }
    robot_name.remove_prefix(offset + size);
    pattern.remove_prefix(size + 1);
  }
  return robot_name.ends_with(pattern);
}

bool covers_robot(const Grant& grant, std::string_view robot_name) {
  return std::ranges::any_of(grant.robot_patterns, [robot_name](const std::string& pattern) {
    return matches_pattern(pattern, robot_name);
  });
}

std::string describe_grant(const Grant& grant) {
  return fmt::format(
      "{} as {} of {} until {}", grant.name, get_role_name(grant.role),
      fmt::join(grant.robot_patterns, ","),
      absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(to_seconds(grant.expiry_time)),
                       absl::UTCTimeZone()));
}

}  // namespace mpdgram::grant
