#pragma once

#include <memory>

#include "base/grant.h"
#include "core/crypto/secret.h"
#include "mpdgram/clock.h"
#include "mpdgram/result.h"

namespace mpdgram::gateway {

/// Decides on the keys that no file lists. It has the wall clock, which the core lacks.
class CredentialVerifier {
 public:
  virtual ~CredentialVerifier() = default;

  /// Takes at most two signature verifications. The caller has authenticated `operator_key`.
  [[nodiscard]] virtual Result<Grant, GrantError> verify_credential(
      crypto::ByteView credential, const PublicKey& operator_key) const = 0;
  /// Returns zero if the verified `grant` has expired, or its issuer is no longer trusted.
  [[nodiscard]] virtual Duration get_remaining_validity(const Grant& grant) const = 0;
};

using SharedCredentialVerifier = std::shared_ptr<const CredentialVerifier>;

}  // namespace mpdgram::gateway
