#pragma once

#include "grant/credential.h"

namespace mpdgram::grant {

inline constexpr GrantTime kIssueTime{std::chrono::seconds{1'800'000'000}};

inline crypto::SigningKey make_signing_key(std::uint8_t seed) {
  crypto::SigningKey key;
  key.seed.bytes.fill(std::byte{seed});
  return key;
}
inline crypto::SigningKey get_issuer() { return make_signing_key(1); }
inline crypto::SigningKey get_page_key() { return make_signing_key(2); }

inline Grant make_grant(const PublicKey& holder_key,
                        std::chrono::seconds validity = std::chrono::seconds{60}) {
  return {.name = "alice",
          .role = PeerRole::operator_station,
          .robot_patterns = {"sf-*"},
          .holder_key = holder_key,
          .issuer_key = crypto::derive_verifying_key(get_issuer()),
          .audiences = {"fleet"},
          .start_time = kIssueTime,
          .expiry_time = kIssueTime + validity};
}

inline Credential sign_credential(const Grant& grant,
                                  const crypto::SigningKey& issuer = get_issuer()) {
  return make_credential(sign_token(grant, issuer).value()).value();
}

inline Delegation sign_delegation(std::string_view token, const PublicKey& operator_key,
                                  std::chrono::seconds validity = std::chrono::seconds{30}) {
  const auto expiry = std::chrono::floor<std::chrono::seconds>(kIssueTime) + validity;
  return {expiry, crypto::sign_message(get_page_key(),
                                       make_delegation_message(token, operator_key, expiry))};
}

}  // namespace mpdgram::grant
