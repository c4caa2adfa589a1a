#include "core/membership/revocation_record.h"

#include <algorithm>

namespace mpdgram::membership {

std::uint64_t RevocationRecord::get_version(const PublicKey& key) const {
  const auto entry = versions.find(key);
  return entry == versions.end() ? 0 : entry->second;
}

void RevocationRecord::raise_version(const PublicKey& key, std::uint64_t version) {
  versions[key] = std::max(get_version(key), version);
}

void RevocationRecord::add_authorities(const FleetIdentity& fleet, const SignedList& list) {
  authorities.insert(fleet.authorities.begin(), fleet.authorities.end());
  if (const auto& key = list.content.revoked_authority; key && authorities.contains(*key)) {
    revoked_authorities.insert(*key);
  }
}

bool RevocationRecord::is_superseded_by(const SignedList& list) const {
  const auto& key = list.content.revoked_authority;
  return key && authorities.contains(*key) && !revoked_authorities.contains(*key);
}

bool RevocationRecord::is_ended_by(const SignedList& list, const PublicKey& key) const {
  return (list.id.version > get_version(key) || is_superseded_by(list)) &&
         list.content.has_key(key);
}

}  // namespace mpdgram::membership
