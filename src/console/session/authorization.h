#pragma once

// A page proves the key of its grant by delegating to an operator key that the console has drawn
// for this one connection. So no proof can be replayed, and the gateways check it too.

#include <memory>

#include "console/session/messages.h"
#include "grant/credential.h"

namespace mpdgram::console {

inline constexpr std::chrono::minutes kDelegationLifetime{10};
inline constexpr std::chrono::minutes kChallengeInterval{5};
inline constexpr std::size_t kMaxListedRobotCount = 1000;

/// The content of the console's files. A reload replaces it.
struct AccessRules {
  std::shared_ptr<const grant::Verifier> verifier;
  std::vector<std::string> robot_names;  ///< Sorted.
};

struct Authorization {
  std::uint64_t request_id = 0;  ///< Of its Proof.
  Grant grant;                   ///< It expires with the token or with the delegation.
  GrantTime token_expiry_time;
  grant::Credential credential;
  Epoch latest_epoch = 0;  ///< See Proof.
};

[[nodiscard]] Challenge make_challenge(const PublicKey& operator_key, GrantTime wall_time);
[[nodiscard]] Result<Authorization> verify_proof(const AccessRules& rules,
                                                 const PublicKey& operator_key, const Proof& proof);
/// Verifies the first message of a connection.
[[nodiscard]] Result<Authorization, CloseNotice> verify_first_message(const AccessRules& rules,
                                                                      const PublicKey& operator_key,
                                                                      Payload message);
/// The result refers to `rules`.
[[nodiscard]] Identity make_identity(const AccessRules& rules, const Authorization& authorization);
/// Gives a page the error at once that the gateways would give it later.
[[nodiscard]] Result<void> check_permission(const Grant& grant, const AccessRequest& request);

}  // namespace mpdgram::console
