#include "core/gateway/peer_changes.h"

#include <absl/container/flat_hash_map.h>

namespace mpdgram::gateway {

std::vector<PeerChange> list_peer_changes(std::span<const Peer> previous,
                                          std::span<const Peer> next) {
  std::vector<PeerChange> changes;
  const auto append_difference = [&](std::span<const Peer> peers, std::span<const Peer> excluded,
                                     bool is_authorized) {
    absl::flat_hash_map<decltype(PublicKey::bytes), const Peer*> excluded_by_key;
    for (const Peer& peer : excluded) {
      excluded_by_key.emplace(peer.public_key.bytes, &peer);
    }
    for (const Peer& peer : peers) {
      const auto entry = excluded_by_key.find(peer.public_key.bytes);
      if (entry == excluded_by_key.end() || *entry->second != peer) {
        changes.push_back({peer, is_authorized});
      }
    }
  };
  append_difference(previous, next, false);
  append_difference(next, previous, true);
  return changes;
}

}  // namespace mpdgram::gateway
