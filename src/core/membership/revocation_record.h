#pragma once

#include <map>
#include <set>

#include "core/membership/fleet_identity.h"

namespace mpdgram::membership {

/// Decides which signed lists are newer than the revocations of one saved state. It does not need
/// that state's list, which may be unsigned, damaged, or of an authority that has been removed.
struct RevocationRecord {
  /// The version that a list must exceed to end the revocation of a key. It is 0 for other keys.
  std::map<PublicKey, std::uint64_t> versions;
  /// Those that may have signed the revocations, as far as they are known.
  std::set<PublicKey> authorities;
  /// A subset of `authorities`. No list ends these revocations.
  std::set<PublicKey> revoked_authorities;
  /// The revocations of other files that a list of this one has ended, as the key and the version.
  std::set<std::pair<PublicKey, std::uint64_t>> ended_revocations;

  [[nodiscard]] std::uint64_t get_version(const PublicKey& key) const;
  void raise_version(const PublicKey& key, std::uint64_t version);
  /// Records that `fleet` accepts `list`.
  void add_authorities(const FleetIdentity& fleet, const SignedList& list);
  /// Returns true if `list` is newer than every revocation whatever its version, because it is the
  /// first to revoke one of `authorities`.
  [[nodiscard]] bool is_superseded_by(const SignedList& list) const;
  /// Returns true if `list` names `key` as a gateway, and is newer than its revocation.
  [[nodiscard]] bool is_ended_by(const SignedList& list, const PublicKey& key) const;
};

}  // namespace mpdgram::membership
