#include "core/robot/gateway_table.h"

#include <algorithm>
#include <map>
#include <set>

#include "core/membership/rendezvous.h"

namespace mpdgram::robot {
namespace {

/// It exceeds GatewayTable::kNearMargin, so that the noise of two measurements moves no robot back
/// and forth.
constexpr Duration kMinMoveGain = std::chrono::milliseconds{16};
/// If a third of the gateways fail, one of this many survives for all but 1 in 10,000 robots.
constexpr std::size_t kRepresentativeCount = 8;
/// Further ones in other regions or tiers, for the failure of a whole region.
constexpr std::size_t kRemoteRepresentativeCount = 3;
/// Limits a round of pings to a few kilobytes.
constexpr std::size_t kMaxSurveyedZoneCount = 64;

}  // namespace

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
      members_(rank_gateways(robot_key, members)) {
  update_locations();
}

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
  update_locations();
}

void GatewayTable::set_distances(std::vector<DistanceSample> samples) {
  surveys_.clear();
  refine_distances(std::move(samples));
}

void GatewayTable::refine_distances(std::vector<DistanceSample> samples) {
  if (surveys_.size() == kMaxSurveyCount) {
    surveys_.erase(surveys_.begin());
  }
  surveys_.push_back(std::move(samples));
  update_locations();
}

bool GatewayTable::has_far_zones() const {
  return std::ranges::any_of(
      locations_, [](const Location& location) { return location.distance && location.tier > 0; });
}

std::map<std::size_t, Duration> GatewayTable::compute_medians(
    std::span<const DistanceSample> samples) const {
  std::map<std::size_t, std::vector<Duration>> zone_samples;
  for (const auto& [gateway, distance] : samples) {
    zone_samples[get_location(gateway).zone].push_back(distance);
  }
  std::map<std::size_t, Duration> medians;
  for (auto& [zone, distances] : zone_samples) {
    std::ranges::sort(distances);
    medians[zone] = distances[(distances.size() - 1) / 2];
  }
  return medians;
}

void GatewayTable::update_locations() {
  locations_.assign(placements_.size(), {});
  std::map<std::pair<std::string_view, std::string_view>, std::size_t> zones;
  for (std::size_t index = 0; index < placements_.size(); ++index) {
    const auto& [zone, region, weight] = placements_[index];
    locations_[index].zone = zone.empty() && region.empty()
                                 ? index
                                 : zones.try_emplace({region, zone}, index).first->second;
  }
  std::map<std::size_t, Duration> lowest_medians;
  for (auto survey = surveys_.rbegin(); survey != surveys_.rend(); ++survey) {
    for (const auto& [zone, median] : compute_medians(*survey)) {
      if (survey == surveys_.rbegin() || lowest_medians.contains(zone)) {
        Duration& lowest = lowest_medians.try_emplace(zone, median).first->second;
        lowest = std::min(lowest, median);
      }
    }
  }
  std::multimap<Duration, std::size_t> medians;
  for (const auto& [zone, median] : lowest_medians) {
    medians.emplace(median, zone);
  }
  unsigned tier_count = 0;
  Duration tier_end = Duration::min();
  for (const auto& [distance, zone] : medians) {
    if (distance > tier_end) {
      tier_end = distance + kNearMargin;
      ++tier_count;
    }
    locations_[zone] = {zone, distance - medians.begin()->first, tier_count - 1};
  }
  for (Location& location : locations_) {
    location = locations_[location.zone];
    location.tier = location.distance ? location.tier : tier_count;
  }
}

bool GatewayTable::is_nearer(PeerId first, PeerId second) const {
  const auto first_distance = get_distance(first);
  const auto second_distance = get_distance(second);
  return first_distance && second_distance && *first_distance + kMinMoveGain < *second_distance;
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
  std::ranges::stable_sort(members, {}, [&](PeerId gateway) { return get_tier(gateway); });
  return members;
}

std::vector<PeerId> GatewayTable::list_candidates(std::optional<PeerId> current_gateway) const {
  std::vector<PeerId> candidates = list_members(current_gateway);
  std::vector<unsigned> zone_counts(locations_.size());
  std::vector<unsigned> turns(locations_.size());
  if (current_gateway) {
    zone_counts[get_location(*current_gateway).zone] = 1;
  }
  for (const PeerId gateway : candidates) {
    turns[static_cast<std::size_t>(gateway)] = zone_counts[get_location(gateway).zone]++;
  }
  std::ranges::stable_sort(candidates, {}, [&](PeerId gateway) {
    return std::pair{get_tier(gateway), turns[static_cast<std::size_t>(gateway)]};
  });
  std::optional<PeerId> previous = current_gateway;
  for (auto next = candidates.begin(); next != candidates.end(); previous = *next++) {
    const auto other = std::find_if(next, candidates.end(), [&](PeerId gateway) {
      return !previous || !is_same_zone(gateway, *previous);
    });
    if (other == candidates.end() || (has_distances() && !get_distance(*other))) {
      break;
    }
    std::rotate(next, other, std::next(other));
  }
  return candidates;
}

std::vector<std::vector<PeerId>> GatewayTable::list_surveyed_zones() const {
  std::vector<std::vector<PeerId>> zones;
  for (const PeerId gateway : members_) {
    const auto zone = std::ranges::find_if(
        zones, [&](const auto& members) { return is_same_zone(members.front(), gateway); });
    if (zone != zones.end()) {
      zone->push_back(gateway);
    } else if (zones.size() < kMaxSurveyedZoneCount) {
      zones.push_back({gateway});
    }
  }
  return zones;
}

std::vector<PeerId> GatewayTable::list_representatives(PeerId current_gateway) const {
  std::vector<PeerId> representatives;
  std::set<std::size_t> zones;
  std::size_t remote_count = 0;
  for (const PeerId gateway : list_candidates(current_gateway)) {
    const bool is_remote = get_tier(gateway) != get_tier(current_gateway) ||
                           get_placement(gateway).region != get_placement(current_gateway).region;
    if ((representatives.size() < kRepresentativeCount ||
         (is_remote && remote_count < kRemoteRepresentativeCount)) &&
        zones.insert(get_location(gateway).zone).second) {
      representatives.push_back(gateway);
      remote_count += is_remote ? 1 : 0;
    }
  }
  return representatives;
}

std::vector<PeerId> GatewayTable::list_fallbacks(std::optional<PeerId> current_gateway) const {
  std::vector<PeerId> fallbacks = fallbacks_;
  std::erase(fallbacks, current_gateway);
  return fallbacks;
}

}  // namespace mpdgram::robot
