#pragma once

#include <string_view>

#include "base/peer_name.h"
#include "grant/token.h"

namespace mpdgram::takeover {

/// What a gateway lets a peer do with one robot.
struct Permissions {
  bool may_observe = false;
  bool may_drive = false;
  bool may_preempt = false;
  friend bool operator==(const Permissions&, const Permissions&) = default;
};

/// The relay's only decision of authorization. It applies to each request, and for a grant also to
/// each command and to all that the peer reads. `grant` is that of
/// api::InternalGateway::find_grant.
[[nodiscard]] inline Permissions get_permissions(const Peer& peer, const Grant* grant,
                                                 std::string_view robot_name) {
  if (is_holder_name(peer.name) && (grant == nullptr || !grant::covers_robot(*grant, robot_name))) {
    return {};
  }
  const PeerRole role = grant != nullptr ? grant->role : peer.role;
  const bool is_supervisor = role == PeerRole::supervisor;
  const bool may_drive = is_supervisor || role == PeerRole::operator_station;
  return {may_drive || role == PeerRole::observer, may_drive, is_supervisor};
}

}  // namespace mpdgram::takeover
