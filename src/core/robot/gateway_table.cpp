#include "core/robot/gateway_table.h"

#include <algorithm>

#include "core/membership/rendezvous.h"

namespace mpdgram::robot {

std::vector<PeerId> rank_gateways(const PublicKey& robot_key, std::span<const Peer> gateways,
                                  std::span<const membership::Placement> placements) {
  std::vector<membership::RendezvousScore> scores;
  std::vector<PeerId> ranking;
  for (const Peer& gateway : gateways) {
    const std::size_t index = scores.size();
    ranking.push_back(static_cast<PeerId>(index));
    scores.push_back(membership::compute_rendezvous_score(
        robot_key, gateway.public_key, index < placements.size() ? placements[index].weight : 1));
  }
  std::ranges::stable_sort(ranking, std::greater{}, [&](PeerId gateway) {
    return scores[static_cast<std::size_t>(gateway)];
  });
  return ranking;
}

GatewayTable::GatewayTable(const PublicKey& robot_key, std::span<const Peer> members)
    : robot_key_(robot_key),
      identities_(members.begin(), members.end()),
      placements_(members.size()),
      members_(rank_gateways(robot_key, members)) {}

void GatewayTable::set_gateways(std::span<const KnownGateway> gateways) {
  for (const KnownGateway& gateway : gateways.subspan(identities_.size())) {
    identities_.push_back(gateway.identity);
  }
  placements_.clear();
  std::ranges::transform(gateways, std::back_inserter(placements_), &KnownGateway::placement);
  members_.clear();
  fallbacks_.clear();
  const std::vector<Peer> identities{identities_.begin(), identities_.end()};
  for (const PeerId gateway : rank_gateways(robot_key_, identities, placements_)) {
    const MembershipState membership_state =
        gateways[static_cast<std::size_t>(gateway)].membership_state;
    if (membership_state != MembershipState::retired) {
      (membership_state == MembershipState::member ? members_ : fallbacks_).push_back(gateway);
    }
  }
}

const Peer* GatewayTable::find_identity(PeerId gateway) const {
  const auto index = static_cast<std::size_t>(gateway);
  return index < identities_.size() ? &identities_[index] : nullptr;
}

std::vector<PeerId> GatewayTable::list_members(std::optional<PeerId> current_gateway) const {
  std::vector<PeerId> members = members_;
  if (const auto current = std::ranges::find(members, current_gateway); current != members.end()) {
    std::ranges::rotate(members, std::next(current));
    members.pop_back();
  }
  return members;
}

std::vector<PeerId> GatewayTable::list_fallbacks(std::optional<PeerId> current_gateway) const {
  std::vector<PeerId> fallbacks = fallbacks_;
  std::erase(fallbacks, current_gateway);
  return fallbacks;
}

}  // namespace mpdgram::robot
