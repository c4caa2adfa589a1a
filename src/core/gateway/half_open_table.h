#pragma once

#include <list>

#include <absl/container/flat_hash_map.h>

#include "base/rate_limiter.h"
#include "core/endpoint/session.h"
#include "core/handshake/handshake_packets.h"

namespace mpdgram::gateway {

/// Whether a Request's epoch exceeds those of all earlier Requests with its key. A replayed Request
/// is never `fresh`. After a forged Request with a huge epoch, the robot's own ones are not either.
/// The two kinds have separate state and rate limits, so that neither case locks the robot out.
enum class Freshness : std::uint8_t { fresh, overtaken };

/// A handshake that the gateway has answered. It answers repeated Requests from this state, without
/// a public-key operation.
struct HalfOpenHandshake {
  ConnectionId request_id{};
  endpoint::SessionSetup setup;
  crypto::Secret header_key;
  handshake::NoiseResponse response{};
  Freshness freshness = Freshness::fresh;
  TimePoint expiry_time;
  RateLimiter packet_limiter;
  bool is_confirmed = false;
};

/// The latest handshake of each robot and Freshness, for kLifetime. The number of robots bounds its
/// size.
class HalfOpenTable {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds{5};

  /// Replaces the handshake of the same robot and Freshness. Both identifiers of `handshake` must
  /// be unused.
  HalfOpenHandshake& add_handshake(TimePoint now, HalfOpenHandshake handshake);
  /// Wipes the connection's secret. Only find_by_request_id finds `handshake` afterwards. The
  /// robot's other handshake is removed.
  void confirm_handshake(HalfOpenHandshake& handshake);
  void remove_handshakes(PeerId robot);
  void remove_expired_handshakes(TimePoint now);

  [[nodiscard]] HalfOpenHandshake* find_by_request_id(ConnectionId request_id) const;
  [[nodiscard]] HalfOpenHandshake* find_by_connection_id(ConnectionId connection_id) const;
  [[nodiscard]] bool has_unconfirmed_handshake(PeerId robot) const;
  [[nodiscard]] std::size_t get_unconfirmed_count() const { return by_connection_id_.size(); }
  [[nodiscard]] TimePoint get_next_expiry_time() const;

 private:
  using Index = absl::flat_hash_map<ConnectionId, HalfOpenHandshake*>;
  using Slot = std::pair<PeerId, Freshness>;

  void clear_slot(Slot slot);
  static HalfOpenHandshake* find_in_index(const Index& index, ConnectionId id);

  std::list<HalfOpenHandshake> handshakes_;  ///< In order of expiry.
  absl::flat_hash_map<Slot, std::list<HalfOpenHandshake>::iterator> by_slot_;
  Index by_request_id_;
  Index by_connection_id_;
};

}  // namespace mpdgram::gateway
