#pragma once

#include <list>
#include <vector>

#include "core/endpoint/session_table.h"
#include "core/robot/gateway_table.h"
#include "core/robot/handshake_attempt.h"

namespace mpdgram::robot {

/// Connects one robot core to its Membership: it passes on the lists of the current gateway and of
/// the standby, asks the witnesses for theirs, and derives the core's gateway table.
class GatewayLearner {
 public:
  /// The references must outlive the learner.
  GatewayLearner(const RobotCoreConfig& config, const LocalPaths& paths,
                 endpoint::SessionTable& sessions, RandomSource& random);

  /// Returns the gateway table if it may have changed. Aborts the sessions of retired gateways.
  [[nodiscard]] std::optional<std::vector<KnownGateway>> update_gateways(
      TimePoint now, ConnectionId current_id, std::optional<ConnectionId> standby_id);
  /// Returns false if the packet is not the reply to a query.
  [[nodiscard]] bool handle_packet(TimePoint now, const ReceivedPacket& packet,
                                   const wire::PacketView& view);
  void handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min({query_time_, revocation_time_,
                     config_.membership ? config_.membership->get_next_timeout() : kNever});
  }
  /// Returns the version of the list in use, or 0.
  [[nodiscard]] std::uint64_t get_list_version() const { return list_id_.version; }
  void prefetch_state() const {
    if (config_.membership) {
      config_.membership->prefetch_state();
    }
  }

 private:
  [[nodiscard]] const GatewayAddress& get_gateway(PeerId gateway) const {
    return gateways_[static_cast<std::size_t>(gateway)];
  }
  void exchange_lists(TimePoint now, const endpoint::Session* current,
                      std::optional<ConnectionId> standby_id);
  void exchange_list(TimePoint now, const endpoint::Session& source);
  void abort_retired_sessions(TimePoint now, std::span<const KnownGateway> table);
  void schedule_queries(TimePoint now);
  void pause_queries(TimePoint now);
  void start_query(const GatewayAddress& witness);
  [[nodiscard]] std::vector<KnownGateway> make_table() const;

  const RobotCoreConfig& config_;
  const LocalPaths& paths_;
  endpoint::SessionTable& sessions_;
  RandomSource& random_;
  std::vector<GatewayAddress> gateways_;  ///< Indexed by PeerId, so it only grows.
  std::optional<PeerId> current_gateway_;
  std::optional<std::uint64_t> applied_revision_;
  wire::GatewayListId list_id_;
  TimePoint revocation_time_ = kNever;  ///< When the sessions of retired gateways end.

  std::optional<wire::GatewayListId> queried_list_;
  std::vector<GatewayAddress> due_witnesses_;  ///< The rest of the present pass over the witnesses.
  std::list<HandshakeAttempt> queries_;
  TimePoint query_time_ = kNever;
  Duration pass_interval_{};
};

}  // namespace mpdgram::robot
