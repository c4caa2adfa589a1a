#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "mpdgram/datagram.h"
#include "mpdgram/policy.h"

namespace mpdgram::takeover {

inline constexpr std::uint8_t kDefaultLeaseWeight = kMaxWeight;

/// What a robot's configuration says about its lease.
struct LeaseSettings {
  /// How long the lease lasts after the latest request.
  Duration duration = std::chrono::seconds{3};
  std::uint8_t weight = kDefaultLeaseWeight;
  /// The gateway's applications may send on these channels while an operator holds the lease.
  std::vector<ChannelId> exempt_channels;
};

/// Returns the policy, while an operator holds the lease, of a robot configured with `policy`.
[[nodiscard]] constexpr TransportPolicy make_lease_policy(
    TransportPolicy policy, std::uint8_t lease_weight = kDefaultLeaseWeight) {
  if (policy.profile == Profile::economy) {
    policy.profile = Profile::resilient;
  }
  policy.weight = std::max(policy.weight, lease_weight);
  return policy;
}

}  // namespace mpdgram::takeover
