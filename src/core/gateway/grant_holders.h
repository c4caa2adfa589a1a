#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "core/gateway/grant_deadline.h"
#include "core/gateway/peer_directory.h"

namespace mpdgram::gateway {

/// The operators that one worker has admitted because of a grant (journal/grants.md).
///
/// Each pair of a name and an operator's key gets a PeerId that only this worker knows, and that is
/// never reused. Each page of a console has a new key, so a holder without a connection is removed.
class GrantHolders {
 public:
  /// Of the operators' keys to which one Grant::holder_key delegates.
  static constexpr std::size_t kMaxDelegateCount = 64;

  [[nodiscard]] static bool is_holder_id(PeerId peer) { return peer >= kFirstId; }

  /// The grants that `verifier` would refuse end at the next take_ended_holders.
  void set_verifier(TimePoint now, SharedCredentialVerifier verifier);
  /// So do the grants of the keys that `directory` authorizes, because a listed key ignores them.
  void set_directory(SharedPeerDirectory directory);
  [[nodiscard]] Result<Grant, GrantError> verify_credential(crypto::ByteView credential,
                                                            const PublicKey& operator_key) const;

  /// Returns nothing beyond kMaxDelegateCount. A new holder starts with the verified `grant`. Any
  /// other keeps its own, because the Request may be a replay with an earlier one.
  [[nodiscard]] std::optional<PeerId> find_or_add_holder(TimePoint now, const Grant& grant,
                                                         const PublicKey& operator_key);
  /// Replaces the grant of `peer` with the verified `grant`, which must have the same name.
  void set_grant(TimePoint now, PeerId peer, const Grant& grant);

  /// Returns null unless `peer` is a holder. The name is that of make_holder_name.
  [[nodiscard]] const Peer* find_identity(PeerId peer) const;
  /// Returns null unless `peer` is a holder whose grant has not ended.
  /// With `now`, that includes an expiry that take_ended_holders has not yet returned.
  [[nodiscard]] const Grant* find_grant(PeerId peer, TimePoint now = TimePoint::min()) const;

  /// Returns the holders whose grants have ended since the previous call.
  [[nodiscard]] std::vector<PeerId> take_ended_holders(TimePoint now);
  /// Removes and returns the holders that nothing refers to any more.
  [[nodiscard]] std::vector<PeerId> remove_idle_holders(
      TimePoint now, absl::FunctionRef<bool(PeerId)> has_connection);
  [[nodiscard]] TimePoint get_next_timeout() const { return std::min(check_time_, sweep_time_); }

 private:
  /// A PeerDirectory has lower values.
  static constexpr PeerId kFirstId{1U << 31U};

  struct Holder {
    Peer identity;
    std::optional<Grant> grant;
    GrantDeadline deadline;
    /// Sweeps are counted instead of time, so that a stalled worker first handles its events.
    int idle_sweep_count = 0;
  };

  SharedCredentialVerifier verifier_;
  SharedPeerDirectory directory_;  ///< Null until it is replaced for the first time.
  absl::node_hash_map<PeerId, Holder> holders_;
  /// By Grant::holder_key, the operator's key and the name.
  std::map<std::tuple<PublicKey, PublicKey, std::string>, PeerId> ids_;
  std::uint32_t next_id_ = static_cast<std::uint32_t>(kFirstId);
  TimePoint check_time_ = kNever;
  TimePoint sweep_time_ = kNever;
};

}  // namespace mpdgram::gateway
