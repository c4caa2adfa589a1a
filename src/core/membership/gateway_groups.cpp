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

std::size_t GatewayGroups::assign_group(const GatewayAddress& gateway,
                                        std::span<const GatewayAddress> listed_gateways) {
  if (const auto entry = std::ranges::find(entries_, gateway); entry != entries_.end()) {
    return groups_[entry - entries_.begin()];
  }
  const auto index = find_same_gateway(entries_, gateway);
  const bool is_known = index && !(std::ranges::count(listed_gateways, gateway) > 0 &&
                                   has_other_gateway(groups_[*index], gateway, listed_gateways));
  entries_.push_back(gateway);
  groups_.push_back(is_known ? groups_[*index] : group_count_++);
  return groups_.back();
}

bool GatewayGroups::has_other_gateway(std::size_t group, const GatewayAddress& gateway,
                                      std::span<const GatewayAddress> listed_gateways) const {
  return std::ranges::any_of(listed_gateways, [&](const GatewayAddress& other) {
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
