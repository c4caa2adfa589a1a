#pragma once

#include <algorithm>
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
/// in a packet that is newer than every packet from the current route. Until then it gets no more
/// bytes than it has sent.
class RouteValidator {
 public:
  /// A route, and a random token that is sent to no other route.
  struct Challenge {
    Route route;
    std::uint64_t token = 0;
  };

  /// With `credit`, `current` is not validated either, and has sent that many bytes.
  explicit RouteValidator(const Challenge& current,
                          std::optional<std::size_t> credit = std::nullopt)
      : current_(current), current_credit_(credit) {}

  [[nodiscard]] const Route& get_route() const { return current_.route; }
  [[nodiscard]] std::uint64_t get_token() const { return current_.token; }
  /// Robot only: selects the gateway address that has answered a join.
  void set_remote_address(const SocketAddress& address) { current_.route.remote = address; }

  /// Returns true if the current route has delivered neither packet `number` nor a later one.
  [[nodiscard]] bool is_ahead_of_route(PacketNumber number) const {
    return number > greatest_number_;
  }
  /// Records that the authentic packet `number` came from the current route.
  void record_packet(PacketNumber number) { greatest_number_ = std::max(greatest_number_, number); }

  /// Returns true if the duplicate `number` from `route` may be the robot's own: while it tests a
  /// new port, it sends a packet from both. That explains one duplicate of a number.
  [[nodiscard]] bool accept_port_test_copy(const Route& route, PacketNumber number);

  /// Handles the authentic packet `number` from another `route`, for which is_ahead_of_route holds.
  /// It echoes `token` if it answers a challenge. Returns true if `route` has become current.
  bool handle_candidate(TimePoint now, const Route& route, PacketNumber number,
                        std::optional<std::uint64_t> token, RandomSource& random);
  /// Makes the route with `token`, which packet `number` echoes, the current one. Returns false if
  /// there is no such route.
  bool select_route(std::uint64_t token, PacketNumber number);
  [[nodiscard]] std::optional<Challenge> poll_challenge();
  /// Records an authentic packet of `size` bytes from `route`.
  void add_credit(const Route& route, std::size_t size);
  /// Returns false if `route` is not validated, and has sent too little for a packet of `size`.
  [[nodiscard]] bool take_credit(const Route& route, std::size_t size);

 private:
  struct UnvalidatedRoute {
    Challenge challenge;
    PacketNumber greatest_number = 0;
    TimePoint next_challenge_time;
    bool is_challenge_due = false;
    std::size_t credit = 0;
  };

  /// Returns null for a validated or unknown route.
  [[nodiscard]] std::size_t* find_credit(const Route& route);
  UnvalidatedRoute& find_or_add_candidate(TimePoint now, const Route& route, RandomSource& random);

  Challenge current_;
  PacketNumber greatest_number_ = 0;
  PacketNumber greatest_copy_number_ = 0;
  std::optional<std::size_t> current_credit_;
  std::vector<UnvalidatedRoute> candidates_;
};

}  // namespace mpdgram::subflow
