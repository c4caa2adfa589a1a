#pragma once

// The content of `learned-gateways`.

#include "core/membership/gateway_directory.h"
#include "core/membership/revocation_record.h"

namespace mpdgram::membership {

/// What a file without a signed list has besides its directory. Releases up to 0.4.0 wrote those.
struct UnsignedState {
  std::uint64_t version = 0;  ///< Of the list in use, or 0.
  /// That list's revocations, which applied only once one of its gateways had authenticated itself.
  std::vector<PublicKey> pending_revocations;
  /// The keys that only lists without a confirmation by a second gateway have named or retired.
  std::set<PublicKey> unconfirmed_keys;
  /// The revocations of other files that this one has ended, as the key and the version.
  std::set<std::pair<PublicKey, std::uint64_t>> ended_revocations;
};

struct SavedState {
  GatewayDirectory directory;
  std::optional<SignedList> list;
  RevocationRecord revocations;  ///< Of the retired keys and the pending revocations.
  UnsignedState unsigned_state;  ///< Empty if there is a `list`.
  /// Of the configuration under which the lists were learned. Releases up to 0.3.0 saved none.
  std::vector<PublicKey> configured_keys;
  bool is_damaged = false;
};

/// `state` must have a list.
[[nodiscard]] std::string format_saved_state(const SavedState& state);
/// Reads the file of any release. Of a damaged `text`, it returns the readable gateways and
/// revocations, and the list if its signature is valid.
[[nodiscard]] SavedState parse_saved_state(std::string_view text);

}  // namespace mpdgram::membership
