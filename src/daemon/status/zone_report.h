#pragma once

// A gateway's zone, and whether it could take its share of another zone's robots.

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/membership/list_content.h"

namespace mpdgram::daemon {

/// What limits a gateway.
enum class Resource : std::uint8_t {
  cpu,          ///< In cores.
  connections,  ///< Those that carry datagrams.
};
inline constexpr std::size_t kResourceCount = 2;
using ResourceAmounts = std::array<double, kResourceCount>;  ///< Indexed by Resource.

/// Beyond this share of its capacity, a gateway's own robots suffer while it takes others.
/// alerts.yml has the same value.
inline constexpr double kMaxFailoverLoadRatio = 0.9;

struct ZoneSummary {
  std::string region;
  std::string name;
  std::size_t gateway_count = 0;
  std::uint64_t weight = 0;  ///< The sum for its gateways.
};

/// What a gateway list says about one gateway's surroundings.
struct ZoneLayout {
  std::optional<membership::Placement> placement;  ///< Empty if the list lacks the gateway.
  std::vector<ZoneSummary> zones;                  ///< Sorted. Those without a name are omitted.
  /// The zone whose loss adds most to this gateway's load, if any does, and the resulting factor.
  std::optional<ZoneSummary> critical_zone;
  double failover_factor = 1;
};

/// `keys` are the gateway's. The factor assumes that the load follows the weights, and that robots
/// stay in their region if it has another gateway.
[[nodiscard]] ZoneLayout make_zone_layout(const membership::GatewayList& list,
                                          std::span<const PublicKey> keys);

/// Returns "NAME", or "REGION/NAME".
[[nodiscard]] std::string format_zone_name(const ZoneSummary& zone);
[[nodiscard]] std::string_view to_string(Resource resource);

}  // namespace mpdgram::daemon
