#pragma once

// A credential is what an operator shows a gateway: a token, and a delegation unless the token
// names the key of the operator's handshake.

#include <functional>
#include <optional>

#include "core/gateway/credential_verifier.h"
#include "grant/token.h"

namespace mpdgram::grant {

using Credential = std::vector<std::byte>;

/// A gateway refuses a delegation that ends later than this after its own time.
inline constexpr std::chrono::minutes kMaxDelegationLifetime{15};

/// Lets an operator's X25519 key use one token, whose holder has an Ed25519 key.
struct Delegation {
  std::chrono::sys_seconds expiry_time;
  crypto::Signature signature{};  ///< Of make_delegation_message, by Grant::holder_key.
};

/// Returns "mpdgram delegation" || operator_key(32) || expiry in seconds since 1970(8) || token.
[[nodiscard]] std::vector<std::byte> make_delegation_message(std::string_view token,
                                                             const PublicKey& operator_key,
                                                             std::chrono::sys_seconds expiry_time);

/// Returns an error if parse_token does.
[[nodiscard]] Result<Credential> make_credential(std::string_view token,
                                                 const std::optional<Delegation>& delegation = {});

/// Accepts the grants that one of `issuer_keys` has signed for `audience`. It is immutable.
class Verifier final : public gateway::CredentialVerifier {
 public:
  /// `read_wall_clock` must be thread-safe.
  Verifier(std::vector<PublicKey> issuer_keys, std::string audience,
           std::function<GrantTime()> read_wall_clock);

  /// The expiry of the result is that of the token or of the delegation, whichever is earlier.
  [[nodiscard]] Result<Grant, GrantError> verify_credential(
      crypto::ByteView credential, const PublicKey& operator_key) const override;
  [[nodiscard]] Duration get_remaining_validity(const Grant& grant) const override;

 private:
  [[nodiscard]] GrantError check_claims(const Grant& grant, GrantTime now) const;

  std::vector<PublicKey> issuer_keys_;
  std::string audience_;
  std::function<GrantTime()> read_wall_clock_;
};

}  // namespace mpdgram::grant
