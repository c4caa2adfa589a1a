#pragma once

#include "core/robot/gateway_pinger.h"
#include "core/robot/gateway_table.h"

namespace mpdgram::robot {

/// Finds the gateway at which an operator searches for the robot, because it cannot reach the
/// robot's own (journal/operator-partition.md). Gateways answer its queries without
/// authentication, so an answer only selects the permanent standby, whose report decides.
class OperatorLocator {
 public:
  /// The references must outlive the locator.
  OperatorLocator(const PublicKey& robot_key, std::uint64_t instance, const GatewayTable& gateways,
                  const LocalPaths& paths, RandomSource& random);

  void set_contact(TimePoint now, OperatorContact contact);
  /// Call it after every input to a session. `standby` is the permanent one. Either may be null.
  void observe_sessions(TimePoint now, const endpoint::Session* current,
                        const endpoint::Session* standby);
  /// Reports that the robot's own gateway is silent. The operator's search is then no evidence
  /// until it has had the time to hear the robot again.
  void handle_outage(TimePoint now) { outage_time_ = now; }
  /// Returns the gateway that should have the permanent standby, if `packet` has revealed one.
  [[nodiscard]] std::optional<PeerId> handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                    const wire::PacketView& view);
  void handle_timeout(TimePoint now, const endpoint::Session& current);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) {
    return pinger_.poll_transmit(now, buffer);
  }
  [[nodiscard]] TimePoint get_next_timeout() const { return query_time_; }

  [[nodiscard]] bool needs_standby() const {
    return contact_ == OperatorContact::lost || responder_;
  }
  /// Returns true if a move to `standby` would leave the operator behind.
  [[nodiscard]] bool is_missing_at(const endpoint::Session& standby) const;
  /// Returns from when only a move to `standby` can give an operator contact. Loss on the
  /// operator's own links affects both gateways, and is no reason.
  [[nodiscard]] TimePoint get_move_time(const endpoint::Session& standby) const;
  /// Returns from when the permanent standby should be at another gateway.
  [[nodiscard]] TimePoint get_replacement_time() const { return replacement_time_; }

 private:
  void restart_queries(TimePoint now);
  [[nodiscard]] std::vector<PeerId> list_targets(PeerId current_gateway);

  OperatorContact contact_ = OperatorContact::unsupported;
  std::optional<ConnectionId> current_id_;
  TimePoint query_time_ = kNever;
  std::size_t round_count_ = 0;  ///< Since restart_queries.
  std::size_t next_target_index_ = 0;
  /// The gateway that has answered a query. No query follows until `query_time_`.
  std::optional<PeerId> responder_;
  /// Since when, without contact, a gateway has said that an operator searches.
  TimePoint evidence_time_ = kNever;
  TimePoint outage_time_ = kDistantPast;  ///< The latest of the current connection.
  bool is_searching_at_standby_ = false;
  TimePoint replacement_time_ = kNever;
  const GatewayTable& gateways_;
  const LocalPaths& paths_;
  GatewayPinger pinger_;
};

}  // namespace mpdgram::robot
