#pragma once

#include <algorithm>
#include <cstdint>

#include "mpdgram/policy.h"

namespace mpdgram::daemon {

inline constexpr std::uint8_t kDefaultLeaseWeight = kMaxWeight;

/// Returns the policy, while an operator holds the lease, of a robot configured with `policy`.
[[nodiscard]] constexpr TransportPolicy make_lease_policy(
    TransportPolicy policy, std::uint8_t lease_weight = kDefaultLeaseWeight) {
  policy.profile = Profile::resilient;
  policy.weight = std::max(policy.weight, lease_weight);
  return policy;
}

}  // namespace mpdgram::daemon
