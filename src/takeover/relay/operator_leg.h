#pragma once

#include <set>

#include "base/rate_limiter.h"
#include "takeover/relay/batch_assembler.h"
#include "takeover/relay/forwarder.h"
#include "takeover/relay/permissions.h"

namespace mpdgram::takeover {

/// The half of the relay that faces one operator or observer, for all of its robots.
class OperatorLeg {
 public:
  OperatorLeg(PeerId peer, api::InternalGateway& gateway, WorkerBus& bus, Forwarder& forwarder)
      : peer_(peer), gateway_(gateway), bus_(bus), forwarder_(forwarder) {}
  OperatorLeg(const OperatorLeg&) = delete;
  OperatorLeg& operator=(const OperatorLeg&) = delete;

  void handle_command(const Delivery& delivery, const Command& command);
  void handle_request(const Delivery& delivery, LeaseRequest request);
  /// Returns true if the peer's grant has changed.
  bool handle_renewal(const GrantRenewal& renewal);
  void handle_event(const Event& event);
  void handle_message(const StreamBatch& message);
  /// Sends `batch` if the connection with `epoch` has room for it. No outcome has any effect.
  void send_observed_batch(Epoch epoch, PeerId robot, RelayBatch batch);
  [[nodiscard]] bool is_command_route() const {
    return gateway_.get_time() < command_route_expiry_;
  }

 private:
  /// The robot that a lease ID may command. It never changes.
  struct LeaseBinding {
    std::string robot_name;
    TimePoint expiry;
  };

  [[nodiscard]] const Peer& get_identity() const { return *gateway_.get_peer(peer_); }
  [[nodiscard]] Permissions get_permissions(std::string_view robot_name) const {
    return takeover::get_permissions(get_identity(), gateway_.find_grant(peer_), robot_name);
  }
  /// A renewal can narrow a grant, while subscriptions at other workers last until they expire.
  [[nodiscard]] bool may_read(PeerId robot) const;
  /// Returns false if the lease ID of `request` is that of another robot.
  [[nodiscard]] bool bind_lease_id(TimePoint now, const LeaseRequest& request);
  /// Parks `message`, and passes it to the robot's worker if there is one.
  void route_request(const OperatorRequest& message);
  void post_commands(RelayBatch batch, std::span<const Delivery> deliveries);
  /// Also refuses the rest of a refused batch, which is useless without its first part.
  void send_datagrams(const RelayBatch& batch);

  PeerId peer_;
  api::InternalGateway& gateway_;
  WorkerBus& bus_;
  Forwarder& forwarder_;
  /// A stalled worker may post to a holder that has been removed.
  bool is_holder_ = gateway_.get_peer(peer_) == nullptr || is_holder_name(get_identity().name);
  Epoch epoch_ = 0;                           ///< Of the latest connection.
  std::map<LeaseId, LeaseBinding> bindings_;  ///< Of that connection.
  CommandBatch command_message_;              ///< Addresses all that `commands_` holds.
  BatchAssembler commands_{std::bind_front(&OperatorLeg::post_commands, this)};
  std::set<std::uint16_t> refused_subchannels_;        ///< Those whose latest batch was refused.
  TimePoint driving_end_time_ = TimePoint::min();      ///< Until then, observed robots yield.
  SendOptions control_options_ = kControlSendOptions;  ///< With the latest request's lifetime.
  TimePoint command_route_expiry_ = TimePoint::min();
  RateLimiter request_limiter_;
  RateLimiter query_limiter_;
  RateLimiter renewal_limiter_;
};

}  // namespace mpdgram::takeover
