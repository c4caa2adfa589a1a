#pragma once

#include "core/membership/membership.h"

namespace mpdgram::membership {

/// Groups the keys and addresses that one gateway has had, for an operator, who needs exactly one
/// connection per gateway. Groups are numbered from 0, and an entry never changes its group.
class GatewayGroups {
 public:
  /// Each of `configured_gateways` starts the group with its index.
  explicit GatewayGroups(std::span<const GatewayAddress> configured_gateways = {});

  /// Returns the group of `gateway`: that of an entry with its key or address, or else a new one.
  /// A member of `directory` does not join the group of another member.
  std::size_t assign_group(const GatewayAddress& gateway, const GatewayDirectory& directory);
  /// Returns the best membership state of an entry of `group`.
  [[nodiscard]] MembershipState get_membership_state(std::size_t group,
                                                     const Membership& membership) const;

 private:
  /// Returns true if `group` has the key of a member of `directory` other than `gateway`.
  [[nodiscard]] bool has_other_gateway(std::size_t group, const GatewayAddress& gateway,
                                       const GatewayDirectory& directory) const;

  std::vector<GatewayAddress> entries_;
  std::vector<std::size_t> groups_;                ///< Of each entry.
  std::map<GatewayAddress, std::size_t> indexes_;  ///< The inverse of `entries_`.
  std::size_t group_count_ = 0;
};

}  // namespace mpdgram::membership
