#pragma once

#include <span>
#include <vector>

#include "mpdgram/peer.h"

namespace mpdgram::endpoint {

/// Returns the indexes of `gateways` in the robot's order of preference, by rendezvous hashing: the
/// robots of any one gateway spread evenly over the others, and adding or removing a gateway does
/// not reorder the rest.
[[nodiscard]] std::vector<PeerId> rank_gateways(const PublicKey& robot_key,
                                                std::span<const Peer> gateways);

}  // namespace mpdgram::endpoint
