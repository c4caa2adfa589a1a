#pragma once

#include <map>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "takeover/relay/operator_leg.h"
#include "takeover/relay/robot_leg.h"

namespace mpdgram::takeover {

/// One gateway worker's part in relaying between operators and robots. It stands between the
/// endpoint and the gateway's applications.
///
/// All state is soft. Operators repeat their requests to every gateway, and robots report who holds
/// their lease, so a gateway relays as soon as a requested robot connects to it.
class Relay {
 public:
  Relay(api::InternalGateway& gateway, WorkerBus& bus, Host& host)
      : gateway_(gateway), bus_(bus), host_(host) {}

  /// Each takes the role of the peer. This one returns true if `delivery` is also for the gateway's
  /// applications.
  [[nodiscard]] bool handle_delivery(PeerRole role, const Delivery& delivery);
  /// Passes `event` to the host too, if it concerns the applications.
  void handle_event(PeerRole role, const Event& event);
  /// Must follow each run of the endpoint.
  void send_notices();
  /// Takes what workers have posted to this one.
  void handle_messages(std::span<const RelayMessage> messages);
  /// Must be called every kTickInterval.
  void handle_tick(TimePoint now);

  /// Returns false if the lease of `robot` excludes the gateway's applications from `channel`.
  [[nodiscard]] bool is_channel_open(PeerId robot, ChannelId channel) const;
  /// Returns true if an operator reads `channel` of `robot` through this worker.
  [[nodiscard]] bool is_channel_relayed(PeerId robot, ChannelId channel) const;
  /// Returns true if the commands of the operator `peer` take this gateway.
  [[nodiscard]] bool is_command_route(PeerId peer) const;
  /// Returns the operator whom `robot` last reported as its lease's holder, or an empty string.
  [[nodiscard]] std::string_view get_lease_holder(PeerId robot) const;
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now, PeerId robot) const;

 private:
  void handle_control_message(PeerRole role, const Delivery& delivery);
  void handle_message(const OperatorRequest& message);
  void handle_message(const CommandBatch& message);

  /// Enters `robot` in the directory, and subscribes the requests that were parked there.
  void register_robot(PeerId robot);
  void announce_readers(PeerId robot);
  /// Does nothing unless `peer` has a grant.
  void log_grant(PeerId peer);
  [[nodiscard]] OperatorLeg& get_operator_leg(PeerId peer);
  [[nodiscard]] RobotLeg& get_robot_leg(PeerId peer);

  api::InternalGateway& gateway_;
  WorkerBus& bus_;
  Host& host_;
  Forwarder forwarder_{gateway_, bus_, host_};
  TimePoint directory_sweep_time_ = TimePoint::min();
  absl::node_hash_map<PeerId, RobotConnection> connections_;  ///< The legs refer to them.
  std::uint64_t reader_version_ = 0;
  /// These may not know of the latest change of the readers. Sorted.
  std::vector<PeerId> unannounced_robots_;
  std::map<PeerId, OperatorLeg> operator_legs_;
  std::map<PeerId, RobotLeg> robot_legs_;
};

}  // namespace mpdgram::takeover
