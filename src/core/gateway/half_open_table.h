#pragma once

#include <list>
#include <map>

#include <absl/container/flat_hash_map.h>

#include "base/grant.h"
#include "base/rate_limiter.h"
#include "core/endpoint/session.h"
#include "core/handshake/handshake_packets.h"

namespace mpdgram::gateway {

/// Whether a Request's epoch exceeds those of all earlier Requests with its key. A replayed Request
/// is never `fresh`. After a forged Request with a huge epoch, the robot's own ones are not either.
/// The two kinds have separate rate limits, so that neither case delays the robot.
enum class Freshness : std::uint8_t { fresh, overtaken };

/// A handshake that the gateway has answered. It answers repeated Requests from this state, without
/// a public-key operation.
struct HalfOpenHandshake {
  ConnectionId request_id{};
  endpoint::SessionSetup setup;
  crypto::Secret header_key;
  handshake::NoiseMessage response{};
  /// The host whose cookie admitted the Request beyond its robot's rate limit, if any.
  SocketAddress validated_host;
  std::optional<Grant> grant;  ///< It takes effect with the confirmation.
  TimePoint expiry_time;
  RateLimiter packet_limiter;
  bool is_confirmed = false;
};

/// The answered handshakes, for kLifetime, so their rate bounds its size. None displaces another
/// before it is confirmed, because the thief of a gateway's key can forge any robot's Requests.
class HalfOpenTable {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds{5};

  /// Both identifiers of `handshake` must be unused.
  HalfOpenHandshake& add_handshake(TimePoint now, HalfOpenHandshake handshake);
  /// Wipes the connection's secret. Only find_by_request_id finds `handshake` afterwards. The
  /// robot's other handshakes are removed, except those with a greater epoch.
  void confirm_handshake(HalfOpenHandshake& handshake);
  void remove_handshakes(PeerId robot);
  void remove_expired_handshakes(TimePoint now);

  [[nodiscard]] HalfOpenHandshake* find_by_request_id(ConnectionId request_id) const;
  [[nodiscard]] HalfOpenHandshake* find_by_connection_id(ConnectionId connection_id) const;
  [[nodiscard]] std::size_t count_handshakes(PeerId robot,
                                             const SocketAddress& validated_host) const {
    return by_source_.count({robot, validated_host});
  }
  [[nodiscard]] bool has_unconfirmed_handshake(PeerId robot) const {
    return unconfirmed_counts_.contains(robot);
  }
  /// Returns the number of robots with an unconfirmed handshake.
  [[nodiscard]] std::size_t get_unconfirmed_count() const { return unconfirmed_counts_.size(); }
  [[nodiscard]] TimePoint get_next_expiry_time() const;

 private:
  using Index = absl::flat_hash_map<ConnectionId, HalfOpenHandshake*>;
  using SourceIndex =
      std::multimap<std::pair<PeerId, SocketAddress>, std::list<HalfOpenHandshake>::iterator>;

  template <typename Predicate>
  void remove_handshakes(PeerId robot, Predicate is_obsolete);
  SourceIndex::iterator remove_handshake(SourceIndex::iterator entry);
  void remove_connection_id(const HalfOpenHandshake& handshake);
  static HalfOpenHandshake* find_in_index(const Index& index, ConnectionId id);

  std::list<HalfOpenHandshake> handshakes_;  ///< In order of expiry.
  SourceIndex by_source_;
  absl::flat_hash_map<PeerId, std::size_t> unconfirmed_counts_;
  Index by_request_id_;
  Index by_connection_id_;
};

}  // namespace mpdgram::gateway
