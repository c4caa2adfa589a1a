#pragma once

#include <map>
#include <vector>

#include "core/endpoint/session_table.h"
#include "core/robot/gateway_table.h"
#include "core/robot/list_poller.h"

namespace mpdgram::robot {

/// Connects one robot core to its Membership: it exchanges list identifiers with the current
/// gateway and the standby, runs the ListPoller, and derives the core's gateway table.
class GatewayLearner {
 public:
  /// The references must outlive the learner.
  GatewayLearner(const RobotCoreConfig& config, const LocalPaths& paths,
                 endpoint::SessionTable& sessions, RandomSource& random);

  /// Returns the gateway table if it may have changed. Aborts the sessions of retired gateways.
  [[nodiscard]] std::optional<std::vector<KnownGateway>> update_gateways(
      TimePoint now, ConnectionId current_id, std::optional<ConnectionId> standby_id);
  /// Returns false if the packet belongs to no query.
  [[nodiscard]] bool handle_packet(TimePoint now, const ReceivedPacket& packet,
                                   const wire::PacketView& view) {
    return poller_.handle_packet(now, packet, view);
  }
  void handle_timeout(TimePoint now) { poller_.handle_timeout(now); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) {
    return poller_.poll_transmit(now, buffer);
  }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(poller_.get_next_timeout(), revocation_time_);
  }
  /// Returns the version of the list in use, or 0.
  [[nodiscard]] std::uint64_t get_list_version() const { return list_version_; }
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
  /// Gives each known gateway a PeerId.
  void add_gateways();
  [[nodiscard]] std::vector<KnownGateway> make_table() const;

  const RobotCoreConfig& config_;
  endpoint::SessionTable& sessions_;
  std::vector<GatewayAddress> gateways_;    ///< Indexed by PeerId, so it only grows.
  std::map<GatewayAddress, PeerId> peers_;  ///< The inverse of `gateways_`.
  std::optional<PeerId> current_gateway_;
  std::optional<std::uint64_t> applied_revision_;
  /// What the robot announces. A gateway's status must not count on a list that a restart would
  /// lose.
  wire::GatewayListId durable_list_id_;
  std::uint64_t list_version_ = 0;
  TimePoint revocation_time_ = kNever;  ///< When the sessions of retired gateways end.
  ListPoller poller_;
};

}  // namespace mpdgram::robot
