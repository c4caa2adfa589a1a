#include "core/membership/gateway_groups.h"

#include <algorithm>

namespace mpdgram::membership {

GatewayGroups::GatewayGroups(std::span<const GatewayAddress> configured_gateways)
    : entries_(configured_gateways.begin(), configured_gateways.end()) {
  for (const GatewayAddress& gateway : entries_) {
    indexes_.emplace(gateway, group_count_);
    groups_.push_back(group_count_++);
  }
}

std::size_t GatewayGroups::assign_group(const GatewayAddress& gateway,
                                        const GatewayDirectory& directory) {
  if (const auto [entry, is_new] = indexes_.try_emplace(gateway, entries_.size()); !is_new) {
    return groups_[entry->second];
  }
  const auto index = find_same_gateway(entries_, gateway);
  const bool is_known = index && !(directory.get_members().contains(gateway) &&
                                   has_other_gateway(groups_[*index], gateway, directory));
  entries_.push_back(gateway);
  groups_.push_back(is_known ? groups_[*index] : group_count_++);
  return groups_.back();
}

bool GatewayGroups::has_other_gateway(std::size_t group, const GatewayAddress& gateway,
                                      const GatewayDirectory& directory) const {
  return std::ranges::any_of(directory.get_members(), [&](const auto& member) {
    const GatewayAddress& other = member.first;
    const auto entry = std::ranges::find(entries_, other.public_key, &GatewayAddress::public_key);
    return other != gateway && entry != entries_.end() &&
           groups_[entry - entries_.begin()] == group;
  });
}

MembershipState GatewayGroups::get_membership_state(std::size_t group,
                                                    const Membership& membership) const {
  auto membership_state = MembershipState::retired;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (groups_[index] == group) {
      membership_state =
          std::min(membership_state, membership.get_membership_state(entries_[index]));
    }
  }
  return membership_state;
}

}  // namespace mpdgram::membership
