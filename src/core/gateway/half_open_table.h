#pragma once

#include <list>

#include <absl/container/flat_hash_map.h>

#include "core/endpoint/rate_limiter.h"
#include "core/endpoint/session.h"
#include "core/handshake/handshake_packets.h"

namespace mpdgram::endpoint {

/// A handshake that the gateway has answered. It answers repeated Requests from this state, without
/// a public-key operation.
struct HalfOpenHandshake {
  ConnectionId request_id{};
  SessionSetup setup;
  crypto::Secret header_key;
  NoiseResponse response{};
  TimePoint expiry_time;
  RateLimiter packet_limiter;
  bool is_confirmed = false;
};

/// The latest handshake of each robot, for kLifetime. The number of robots bounds its size.
class HalfOpenTable {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds{5};

  /// Replaces the handshake of the same robot. Both identifiers of `handshake` must be unused.
  HalfOpenHandshake& add_handshake(TimePoint now, HalfOpenHandshake handshake);
  /// Wipes the connection's secret. Only find_by_request_id finds `handshake` afterwards.
  void confirm_handshake(HalfOpenHandshake& handshake);
  void remove_handshake(PeerId robot);
  void remove_expired_handshakes(TimePoint now);

  [[nodiscard]] HalfOpenHandshake* find_by_request_id(ConnectionId request_id) const;
  [[nodiscard]] HalfOpenHandshake* find_by_connection_id(ConnectionId connection_id) const;
  [[nodiscard]] bool has_unconfirmed_handshake(PeerId robot) const;
  [[nodiscard]] std::size_t get_unconfirmed_count() const { return by_connection_id_.size(); }
  [[nodiscard]] TimePoint get_next_expiry_time() const;

 private:
  using Index = absl::flat_hash_map<ConnectionId, HalfOpenHandshake*>;
  static HalfOpenHandshake* find_in_index(const Index& index, ConnectionId id);

  std::list<HalfOpenHandshake> handshakes_;  ///< In order of expiry.
  absl::flat_hash_map<PeerId, std::list<HalfOpenHandshake>::iterator> by_robot_;
  Index by_request_id_;
  Index by_connection_id_;
};

}  // namespace mpdgram::endpoint
