#pragma once

#include <set>

#include "core/membership/signed_list.h"

namespace mpdgram::membership {

/// Which gateway lists an endpoint accepts, and their order.
struct FleetIdentity {
  /// A key can revoke those before it, so the thief of one cannot revoke its replacement.
  std::vector<PublicKey> authorities;
  /// Distinguishes fleets that share an authority. May be empty.
  std::string name;

  [[nodiscard]] Result<void> validate() const;
  /// Fails unless an authority has signed `list` for this fleet.
  [[nodiscard]] Result<void> check_list(const SignedList& list) const;
  /// Fails unless `list` upholds the revocation of each of `revoked_authorities`.
  [[nodiscard]] Result<void> check_revocations(
      const SignedList& list, const std::set<PublicKey>& revoked_authorities) const;
  /// Returns true if `revoked_authorities` has `signer`, or an authority that comes after it.
  [[nodiscard]] bool is_disabled(const PublicKey& signer,
                                 const std::set<PublicKey>& revoked_authorities) const;
  /// A total order, so that endpoints agree whatever they have missed, and no list can return. It
  /// compares the position of the revoked authority, then the version, and then the digest. The
  /// identifier of no list, all zeros, is the oldest.
  [[nodiscard]] bool is_newer(const wire::GatewayListId& id,
                              const wire::GatewayListId& reference) const;
  /// Fails unless check_list accepts `list`, and it is the list `previous_id`, or a newer one that
  /// does not share its version. For a gateway, which also detects a mistyped revoked authority.
  [[nodiscard]] Result<void> check_successor(const SignedList& list,
                                             const wire::GatewayListId& previous_id) const;
  /// Returns the position of `key` in `authorities`, from 1, or 0 if it is not there.
  [[nodiscard]] std::size_t get_rank(const PublicKey& key) const;
};

/// `Config` is RobotConfig or GatewayConfig.
template <typename Config>
[[nodiscard]] FleetIdentity get_fleet_identity(const Config& config) {
  return {config.authorities, config.fleet_name};
}

}  // namespace mpdgram::membership
