#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "core/membership/gateway_directory.h"
#include "mpdgram/clock.h"
#include "mpdgram/peer.h"

namespace mpdgram::robot {

using membership::MembershipState;

struct KnownGateway {
  Peer identity;
  MembershipState membership_state = MembershipState::member;
  membership::Placement placement;
};

/// The round trip to `gateway`, as if the link had had the same delay in all rounds of a survey.
struct DistanceSample {
  PeerId gateway{};
  Duration distance{};
};

/// Returns the indexes of `gateways` in the robot's order of preference, by rendezvous hashing: the
/// robots of any one gateway spread evenly over the others, and adding or removing a gateway does
/// not reorder the rest. Each of `placements` weights the gateway with its index.
[[nodiscard]] std::vector<PeerId> rank_gateways(
    const PublicKey& robot_key, std::span<const Peer> gateways,
    std::span<const membership::Placement> placements = {});

/// The gateways that a robot knows, indexed by PeerId, and the order in which it contacts them.
///
/// A zone is the gateways with equal region and zone labels, or one gateway without labels. A tier
/// is the zones that are about equally far away. Tier 0 is the nearest, and the zones that did not
/// answer the latest measurement are in the last one.
class GatewayTable {
 public:
  /// The distances of a tier differ by at most this.
  static constexpr Duration kNearMargin = std::chrono::milliseconds{12};
  /// refine_distances forgets older surveys.
  static constexpr std::size_t kMaxSurveyCount = 4;

  GatewayTable(const PublicKey& robot_key, std::span<const Peer> members);

  /// `gateways` must start with the identities that the table already has.
  void set_gateways(std::span<const KnownGateway> gateways);
  /// Replaces the previous surveys. A zone's distance is the median of its samples.
  void set_distances(std::vector<DistanceSample> samples);
  /// Adds a survey on the same path. A queue before a gateway can only add delay, so a zone that
  /// has answered this survey gets its lowest median.
  void refine_distances(std::vector<DistanceSample> samples);
  [[nodiscard]] std::size_t get_survey_count() const { return surveys_.size(); }
  /// Returns true if the zones that have a distance are in several tiers.
  [[nodiscard]] bool has_far_zones() const;

  [[nodiscard]] std::size_t size() const { return identities_.size(); }
  /// The result stays valid for the life of the table.
  [[nodiscard]] const Peer* find_identity(PeerId gateway) const;
  [[nodiscard]] const membership::Placement& get_placement(PeerId gateway) const {
    return placements_.at(static_cast<std::size_t>(gateway));
  }
  /// Returns the excess over the nearest zone, or nothing if the zone of `gateway` has no sample.
  [[nodiscard]] std::optional<Duration> get_distance(PeerId gateway) const {
    return get_location(gateway).distance;
  }
  [[nodiscard]] bool has_distances() const { return !surveys_.empty(); }
  /// Returns true if `first` is so much nearer than `second` that a move is worthwhile.
  [[nodiscard]] bool is_nearer(PeerId first, PeerId second) const;
  [[nodiscard]] unsigned get_tier(PeerId gateway) const { return get_location(gateway).tier; }
  [[nodiscard]] bool is_same_zone(PeerId first, PeerId second) const {
    return get_location(first).zone == get_location(second).zone;
  }

  /// Returns the members without `current_gateway` by tier, and each tier in rendezvous order,
  /// starting after `current_gateway`.
  [[nodiscard]] std::vector<PeerId> list_members(std::optional<PeerId> current_gateway) const;
  /// Like list_members, but each one is in another zone than its predecessor, as is the first one
  /// than `current_gateway`, while such a member remains. The zones of a tier take turns.
  [[nodiscard]] std::vector<PeerId> list_candidates(std::optional<PeerId> current_gateway) const;
  /// Returns the members of the first zones in rendezvous order, whose distance the robot measures.
  [[nodiscard]] std::vector<std::vector<PeerId>> list_surveyed_zones() const;
  /// Returns a few of the candidates, of which one very likely survives whatever has made
  /// `current_gateway` fail.
  [[nodiscard]] std::vector<PeerId> list_representatives(PeerId current_gateway) const;
  /// Returns the fallbacks in rendezvous order, without `current_gateway`.
  [[nodiscard]] std::vector<PeerId> list_fallbacks(std::optional<PeerId> current_gateway) const;

 private:
  struct Location {
    std::size_t zone = 0;  ///< The index of the zone's first gateway.
    std::optional<Duration> distance;
    unsigned tier = 0;
  };

  [[nodiscard]] const Location& get_location(PeerId gateway) const {
    return locations_.at(static_cast<std::size_t>(gateway));
  }
  /// Returns the median of each zone that has `samples`.
  [[nodiscard]] std::map<std::size_t, Duration> compute_medians(
      std::span<const DistanceSample> samples) const;
  void update_locations();

  PublicKey robot_key_;
  std::deque<Peer> identities_;
  std::vector<membership::Placement> placements_;
  std::vector<std::vector<DistanceSample>> surveys_;
  std::vector<Location> locations_;
  std::vector<PeerId> members_;
  std::vector<PeerId> fallbacks_;
};

}  // namespace mpdgram::robot
