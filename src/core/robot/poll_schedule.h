#pragma once

#include <array>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "core/membership/membership.h"
#include "mpdgram/peer.h"

namespace mpdgram::robot {

/// Says when a robot asks which gateway for its list. It asks the gateways in turn, so that none
/// can hide a newer list, and at a rate that does not grow with their number.
class PollSchedule {
 public:
  PollSchedule(const PublicKey& robot_key, std::uint64_t random_seed)
      : robot_key_(robot_key), random_(random_seed) {}

  /// `peers` has the PeerId of each gateway.
  void set_gateways(TimePoint now, const membership::Membership& membership,
                    const std::map<GatewayAddress, PeerId>& peers);
  /// The connected gateway needs no query, because it announces its list.
  void set_connected_gateway(TimePoint now, std::optional<PeerId> gateway);
  /// Advances the next query, because a coverage gap must not cost a whole interval.
  void handle_unanswered_query(TimePoint now, PeerId gateway);

  /// Returns a gateway whose query is due.
  [[nodiscard]] std::optional<PeerId> poll_gateway(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  /// Each has its own cycle, so that the entries of one cannot delay the queries of another.
  enum Category : std::uint8_t {
    member,
    configured,  ///< But no member.
    former,
    /// Repeats the retired ones of the last two, while the robot has no connection: a wrong list
    /// may have revoked every gateway that works.
    retired,
    category_count
  };
  struct Cycle {
    std::vector<PeerId> gateways;
    std::size_t next_index = 0;
    std::size_t query_count = 0;
    TimePoint next_time = kNever;
  };

  [[nodiscard]] Duration get_interval(Category category) const;
  /// Starts or stops each cycle, according to whether it has gateways to ask.
  void update_cycles(TimePoint now);

  PublicKey robot_key_;
  std::minstd_rand random_;  ///< Small, because a robot prefetches its whole core.
  std::array<Cycle, category_count> cycles_;
  std::optional<PeerId> connected_gateway_;
};

}  // namespace mpdgram::robot
