#pragma once

#include <optional>
#include <vector>

#include "base/packet_io.h"
#include "base/path_slot.h"
#include "base/random_source.h"

namespace mpdgram::subflow {

/// Holds the route of a subflow, and at the gateway follows the robot through NAT rebinding.
///
/// Anyone can send a copy of an authentic packet from another address. Therefore a new route
/// receives only challenges, at most one per packet from it, until it returns a challenge's token
/// in a packet that is newer than every packet from the current route.
class RouteValidator {
 public:
  struct Challenge {
    Route route;
    std::uint64_t token = 0;
  };

  /// Packet `number` came from `route`.
  RouteValidator(const Route& route, PacketNumber number)
      : route_(route), greatest_number_(number) {}

  [[nodiscard]] const Route& get_route() const { return route_; }

  /// Returns true if the current route has delivered neither packet `number` nor a later one.
  [[nodiscard]] bool is_ahead_of_route(PacketNumber number) const {
    return number > greatest_number_;
  }
  /// Records that the authentic packet `number` came from the current route.
  void record_packet(PacketNumber number) { greatest_number_ = std::max(greatest_number_, number); }

  /// Handles the authentic packet `number` from another `route`, which echoes `token` if it is the
  /// answer to a challenge. Returns true if `route` has become the current route.
  bool handle_candidate(TimePoint now, const Route& route, PacketNumber number,
                        std::optional<std::uint64_t> token, RandomSource& random);
  [[nodiscard]] std::optional<Challenge> poll_challenge();

 private:
  struct Candidate {
    Challenge challenge;
    PacketNumber greatest_number = 0;
    TimePoint next_challenge_time;
    bool is_challenge_due = false;
  };

  Candidate& find_or_add_candidate(TimePoint now, const Route& route, RandomSource& random);

  Route route_;
  PacketNumber greatest_number_;
  std::vector<Candidate> candidates_;
};

}  // namespace mpdgram::subflow
