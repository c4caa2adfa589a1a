#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "core/membership/gateway_directory.h"
#include "mpdgram/peer.h"

namespace mpdgram::robot {

using membership::MembershipState;

struct KnownGateway {
  Peer identity;
  MembershipState membership_state = MembershipState::member;
  membership::Placement placement;
};

/// Returns the indexes of `gateways` in the robot's order of preference, by rendezvous hashing: the
/// robots of any one gateway spread evenly over the others, and adding or removing a gateway does
/// not reorder the rest. Each of `placements` weights the gateway with its index.
[[nodiscard]] std::vector<PeerId> rank_gateways(
    const PublicKey& robot_key, std::span<const Peer> gateways,
    std::span<const membership::Placement> placements = {});

/// The gateways that a robot knows, indexed by PeerId, and the order in which it contacts them.
class GatewayTable {
 public:
  GatewayTable(const PublicKey& robot_key, std::span<const Peer> members);

  /// `gateways` must start with the identities that the table already has.
  void set_gateways(std::span<const KnownGateway> gateways);

  [[nodiscard]] std::size_t size() const { return identities_.size(); }
  /// The result stays valid for the life of the table.
  [[nodiscard]] const Peer* find_identity(PeerId gateway) const;
  [[nodiscard]] const membership::Placement& get_placement(PeerId gateway) const {
    return placements_.at(static_cast<std::size_t>(gateway));
  }
  /// Returns the members in rendezvous order, but starting after `current_gateway` and without it.
  [[nodiscard]] std::vector<PeerId> list_members(std::optional<PeerId> current_gateway) const;
  /// Returns the fallbacks in rendezvous order, without `current_gateway`.
  [[nodiscard]] std::vector<PeerId> list_fallbacks(std::optional<PeerId> current_gateway) const;

 private:
  PublicKey robot_key_;
  std::deque<Peer> identities_;
  std::vector<membership::Placement> placements_;
  std::vector<PeerId> members_;
  std::vector<PeerId> fallbacks_;
};

}  // namespace mpdgram::robot
