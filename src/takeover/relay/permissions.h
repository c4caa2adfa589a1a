#pragma once

#include <string_view>

#include "mpdgram/peer.h"

namespace mpdgram::takeover {

/// What a gateway lets a peer do with one robot.
struct Permissions {
  bool may_observe = false;
  bool may_drive = false;
  bool may_preempt = false;
};

/// The relay's only decision of authorization. It applies to each request.
[[nodiscard]] inline Permissions get_permissions(const Peer& peer,
                                                 std::string_view /*robot_name*/) {
  const bool is_supervisor = peer.role == PeerRole::supervisor;
  const bool may_drive = is_supervisor || peer.role == PeerRole::operator_station;
  return {may_drive || peer.role == PeerRole::observer, may_drive, is_supervisor};
}

}  // namespace mpdgram::takeover
