#include "core/membership/gateway_groups.h"

#include <algorithm>
#include <numeric>

namespace mpdgram::membership {

GatewayGroups::GatewayGroups(std::span<const GatewayAddress> configured_gateways)
    : entries_(configured_gateways.begin(), configured_gateways.end()),
      groups_(entries_.size()),
      group_count_(entries_.size()) {
  std::iota(groups_.begin(), groups_.end(), 0);
}

std::size_t GatewayGroups::assign_group(const GatewayAddress& gateway) {
  if (const auto entry = std::ranges::find(entries_, gateway); entry != entries_.end()) {
    return groups_[entry - entries_.begin()];
  }
  const auto index = find_same_gateway(entries_, gateway);
  entries_.push_back(gateway);
  groups_.push_back(index ? groups_[*index] : group_count_++);
  return groups_.back();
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
