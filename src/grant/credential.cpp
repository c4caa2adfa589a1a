#include "grant/credential.h"

#include <algorithm>

#include "core/crypto/hash.h"
#include "core/wire/field_codec.h"

namespace mpdgram::grant {
namespace {

/// The clock of an issuer may be this far ahead. An expiry has no such margin.
constexpr std::chrono::minutes kMaxIssuerClockLead{1};

/// The token is sent without its base64, which would not fit a Request.
struct CredentialFields {
  std::string header;
  std::string claims;
  std::string signature;
  std::uint32_t delegation_expiry = 0;  ///< In seconds since 1970. 0 without a delegation.
  crypto::Signature delegation_signature{};

  using Fields = wire::FieldList<wire::Field<1, &CredentialFields::header>,
                                 wire::Field<2, &CredentialFields::claims>,
                                 wire::Field<3, &CredentialFields::signature>,
                                 wire::Field<4, &CredentialFields::delegation_expiry>,
                                 wire::Field<5, &CredentialFields::delegation_signature>>;
};

}  // namespace

std::vector<std::byte> make_delegation_message(std::string_view token,
                                               const PublicKey& operator_key,
                                               std::chrono::sys_seconds expiry_time) {
  const auto expiry =
      crypto::to_big_endian(static_cast<std::uint64_t>(expiry_time.time_since_epoch().count()));
  std::vector<std::byte> message;
  for (const crypto::ByteView part :
       crypto::MessageParts{crypto::to_bytes("mpdgram delegation"), operator_key.bytes, expiry,
                            crypto::to_bytes(token)}) {
    std::ranges::copy(part, std::back_inserter(message));
  }
  return message;
}

Result<Credential> make_credential(std::string_view token,
                                   const std::optional<Delegation>& delegation) {
  return parse_token(token).map([&](const Grant& /*grant*/) {
    const TokenParts parts = split_token(token).value();
    CredentialFields fields{parts[0], parts[1], parts[2]};
    if (delegation) {
      fields.delegation_expiry = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
          delegation->expiry_time.time_since_epoch().count(), 1, UINT32_MAX));
      fields.delegation_signature = delegation->signature;
    }
    return wire::encode_fields(fields);
  });
}

Verifier::Verifier(std::vector<PublicKey> issuer_keys, std::string audience,
                   std::function<GrantTime()> read_wall_clock)
    : issuer_keys_(std::move(issuer_keys)),
      audience_(std::move(audience)),
      read_wall_clock_(std::move(read_wall_clock)) {
  std::ranges::sort(issuer_keys_);
}

/// The signatures come last, because the other checks cost nearly nothing.
Result<Grant, GrantError> Verifier::verify_credential(crypto::ByteView credential,
                                                      const PublicKey& operator_key) const {
  const auto fields = wire::decode_fields<CredentialFields>(credential);
  if (credential.size() > kMaxCredentialSize || !fields) {
    return tl::unexpected{GrantError::unsupported};
  }
  const std::string token = join_token({fields->header, fields->claims, fields->signature});
  auto grant = parse_token(token);
  const GrantTime now = read_wall_clock_();
  if (const GrantError error = grant ? check_claims(*grant, now) : GrantError::unsupported;
      error != GrantError::none) {
    return tl::unexpected{error};
  }
  const bool is_delegated = fields->delegation_expiry != 0;
  const std::chrono::sys_seconds delegation_expiry{std::chrono::seconds{fields->delegation_expiry}};
  if (!is_delegated && grant->holder_key != operator_key) {
    return tl::unexpected{GrantError::wrong_key};
  }
  if (is_delegated &&
      (delegation_expiry <= now || delegation_expiry > now + kMaxDelegationLifetime)) {
    return tl::unexpected{GrantError::expired_delegation};
  }
  if (!is_signed_by(token, grant->issuer_key)) {
    return tl::unexpected{GrantError::invalid_signature};
  }
  if (is_delegated) {
    if (!crypto::is_valid_signature(grant->holder_key,
                                    make_delegation_message(token, operator_key, delegation_expiry),
                                    fields->delegation_signature)) {
      return tl::unexpected{GrantError::invalid_delegation};
    }
    grant->expiry_time = std::min<GrantTime>(grant->expiry_time, delegation_expiry);
  }
  return std::move(*grant);
}

Duration Verifier::get_remaining_validity(const Grant& grant) const {
  const GrantTime now = read_wall_clock_();
  return std::ranges::binary_search(issuer_keys_, grant.issuer_key) && now < grant.expiry_time
             ? Duration{grant.expiry_time - now}
             : Duration{};
}

GrantError Verifier::check_claims(const Grant& grant, GrantTime now) const {
  if (!std::ranges::binary_search(issuer_keys_, grant.issuer_key)) {
    return GrantError::unknown_issuer;
  }
  if (std::ranges::count(grant.audiences, audience_) == 0) {
    return GrantError::wrong_audience;
  }
  if (now + kMaxIssuerClockLead < grant.start_time) {
    return GrantError::not_yet_valid;
  }
  return now < grant.expiry_time ? GrantError::none : GrantError::expired;
}

}  // namespace mpdgram::grant
