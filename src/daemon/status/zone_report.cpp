#include "daemon/status/zone_report.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

namespace mpdgram::daemon {

ZoneLayout make_zone_layout(const membership::GatewayList& list, std::span<const PublicKey> keys) {
  ZoneLayout layout;
  std::map<std::pair<std::string, std::string>, ZoneSummary> zones;
  std::map<std::string, std::uint64_t> region_weights;
  std::uint64_t total_weight = 0;
  for (const membership::ListEntry& entry : list.entries) {
    const auto placement = membership::parse_placement(entry).value_or(membership::Placement{});
    if (std::ranges::count(keys, entry.gateway.public_key) > 0) {
      layout.placement = placement;
    }
    region_weights[placement.region] += placement.weight;
    total_weight += placement.weight;
    if (!placement.zone.empty()) {
      ZoneSummary& zone = zones[{placement.region, placement.zone}];
      zone = {placement.region, placement.zone, zone.gateway_count + 1,
              zone.weight + placement.weight};
    }
  }
  for (const auto& [key, zone] : zones) {
    layout.zones.push_back(zone);
    if (!layout.placement || key == std::pair{layout.placement->region, layout.placement->zone}) {
      continue;
    }
    const bool is_whole_region = region_weights[zone.region] == zone.weight;
    const std::uint64_t weight = is_whole_region ? total_weight : region_weights[zone.region];
    const double factor = static_cast<double>(weight) / static_cast<double>(weight - zone.weight);
    if ((is_whole_region || zone.region == layout.placement->region) &&
        factor > layout.failover_factor) {
      layout.critical_zone = zone;
      layout.failover_factor = factor;
    }
  }
  return layout;
}

std::string format_zone_name(const ZoneSummary& zone) {
  return zone.region.empty() ? zone.name : fmt::format("{}/{}", zone.region, zone.name);
}

std::string_view to_string(Resource resource) {
  return resource == Resource::cpu ? "cpu" : "connections";
}

}  // namespace mpdgram::daemon
