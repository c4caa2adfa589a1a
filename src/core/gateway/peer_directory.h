#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "mpdgram/peer.h"
#include "mpdgram/result.h"

namespace mpdgram::gateway {

struct PeerChange {
  PeerId peer{};
  bool is_authorized = false;
  friend bool operator==(const PeerChange&, const PeerChange&) = default;
};

class PeerDirectory;
using SharedPeerDirectory = std::shared_ptr<const PeerDirectory>;

/// Every peer that a gateway has ever authorized, and which of them it authorizes now. It is
/// immutable, so all workers read one without a lock (journal/enrolled-keys.md).
///
/// A PeerId stands for one name, key and role. A peer keeps it across a revocation, unless its key
/// is authorized with another name or role in between.
class PeerDirectory {
 public:
  /// Returns the successor of this directory, in which exactly `peers` are authorized. An empty or
  /// repeated name or a repeated key is an error. New PeerIds follow the order of `peers`.
  [[nodiscard]] Result<SharedPeerDirectory> replace_peers(std::span<const Peer> peers) const;
  /// Returns the revocations that lead from `previous` to this successor of it, followed by the
  /// authorizations.
  [[nodiscard]] std::vector<PeerChange> list_changes(const PeerDirectory& previous) const;

  /// These two find only authorized peers. `name` is a result of get_qualified_name.
  [[nodiscard]] std::optional<PeerId> find_by_key(const PublicKey& key) const;
  [[nodiscard]] std::optional<PeerId> find_by_name(std::string_view name) const;

  /// The PeerIds are the values below the result.
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::size_t get_robot_count() const { return robot_count_; }
  /// The reference stays valid for the life of any successor.
  [[nodiscard]] const Peer& get_peer(PeerId peer) const { return *get_entry(peer).peer; }
  [[nodiscard]] bool is_authorized(PeerId peer) const {
    return static_cast<std::size_t>(peer) < size() && get_entry(peer).is_authorized;
  }
  /// Returns the PeerId that the key of `peer` had before.
  [[nodiscard]] std::optional<PeerId> get_predecessor(PeerId peer) const {
    return get_entry(peer).predecessor;
  }

 private:
  struct Entry {
    const Peer* peer = nullptr;  ///< In `blocks_`.
    std::optional<PeerId> predecessor;
    bool is_authorized = false;
  };
  struct KeyHash {
    std::size_t operator()(const PublicKey* key) const;
  };
  struct KeyEqual {
    bool operator()(const PublicKey* left, const PublicKey* right) const { return *left == *right; }
  };

  [[nodiscard]] const Entry& get_entry(PeerId peer) const {
    return entries_[static_cast<std::size_t>(peer)];
  }
  [[nodiscard]] bool has_entry(const Peer& peer) const;
  /// Appends `peer` to `block` if it is new. `block` must have the capacity.
  [[nodiscard]] Result<void> authorize_peer(const Peer& peer, std::vector<Peer>& block);

  /// The peers that each directory has added. Its successors share them.
  std::vector<std::shared_ptr<const std::vector<Peer>>> blocks_;
  std::vector<Entry> entries_;  ///< By PeerId.
  /// The latest PeerId of each key, authorized or not.
  absl::flat_hash_map<const PublicKey*, PeerId, KeyHash, KeyEqual> ids_by_key_;
  /// Only the authorized peers.
  absl::flat_hash_map<std::string, PeerId> ids_by_name_;
  std::size_t robot_count_ = 0;
};

}  // namespace mpdgram::gateway
