#pragma once

#include <span>
#include <vector>

#include "mpdgram/peer.h"

namespace mpdgram::gateway {

struct PeerChange {
  Peer peer;
  bool is_authorized = false;
  friend bool operator==(const PeerChange&, const PeerChange&) = default;
};

/// Returns the revocations that lead from `previous` to `next`, followed by the authorizations in
/// the order of `next`. Neither list may repeat a key.
[[nodiscard]] std::vector<PeerChange> list_peer_changes(std::span<const Peer> previous,
                                                        std::span<const Peer> next);

}  // namespace mpdgram::gateway
