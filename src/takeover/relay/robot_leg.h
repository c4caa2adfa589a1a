#pragma once

#include <map>
#include <set>

#include "base/channel_set.h"
#include "base/deadline_queue.h"
#include "takeover/lease_view.h"
#include "takeover/relay/batch_assembler.h"
#include "takeover/relay/observer_set.h"

namespace mpdgram::takeover {

/// The half of the relay that faces one robot. It exists only while the robot is here, and has
/// subscribers or reports a lease.
///
/// A robot whose gateway is silent opens a standby connection a round trip or two before it moves.
/// Its operator is told at once, so commands already wait here when the robot connects.
///
/// Any connection may be that of a copy with the robot's key. It gets neither a command nor a
/// lease ID until its status has shown that it is the robot which the operator has selected.
class RobotLeg {
 public:
  RobotLeg(PeerId peer, RobotConnection& connection, api::InternalGateway& gateway,
           Forwarder& forwarder, Host& host);
  RobotLeg(const RobotLeg&) = delete;
  RobotLeg& operator=(const RobotLeg&) = delete;
  ~RobotLeg() { flush_uplink(); }

  // From the robot.
  /// Passes the application's datagram `delivery` to the subscribers of its channel.
  void handle_datagram(const Delivery& delivery, const StreamHeader& header);
  void handle_control_message(const Delivery& delivery, const ControlMessage& message);
  /// Call it before `event` changes the RobotConnection.
  void handle_event(const Event& event);

  // From the operators' legs.
  void handle_message(const OperatorRequest& message);
  void handle_message(const CommandBatch& message);
  /// Subscribes `messages`, which are too old to be forwarded, for a robot that has just arrived.
  void add_parked_requests(std::span<const OperatorRequest> messages);

  /// Tells the operator if the robot is about to move here, or has moved away.
  /// Cheap enough for every wake-up.
  void send_notices();
  void handle_tick(TimePoint now);
  /// Tells the robot which channels any application or subscriber reads.
  void announce_readers();

  /// Returns true if the leg has no state that a new one would lack.
  [[nodiscard]] bool is_idle(TimePoint now) const;
  /// Returns true if the robot accepts datagrams of the gateway's applications on `channel`.
  [[nodiscard]] bool is_channel_open(ChannelId channel) const;
  /// Returns true if the holder, an operator that may become it or an observer reads `channel`.
  [[nodiscard]] bool is_channel_relayed(ChannelId channel) const {
    return observers_.get_channels()[channel] || is_read_by_holder(channel);
  }
  [[nodiscard]] const std::string& get_holder_name() const { return lease_.get_holder_name(); }
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now) const {
    return health_.get_diagnosis(now);
  }

 private:
  /// An operator's latest request.
  struct Request : LeaseRequest {
    OperatorRoute route;
    ObservedChannels channels;  ///< `command_channels` and `read_channels`.
    TimePoint arrival_time;
    TimePoint expiry;
    bool is_parked = false;  ///< Its operator may not know yet that the robot is here.
    std::optional<OperatorRequest> preemption;    ///< The message, if a supervisor acquires.
    std::set<std::uint16_t> ordered_subchannels;  ///< Those that have had a copy of it.

    [[nodiscard]] const ChannelSet& get_read_channels() const {
      return channels[static_cast<std::size_t>(Direction::uplink)];
    }
  };
  /// What the latest status on the current connection has named.
  struct RobotProof {
    InstanceId instance{};
    LeaseId lease_id{};
    std::uint32_t term = 0;
    StreamId stream{};
  };

  [[nodiscard]] const Request* find_request(const std::string& operator_name) const;
  /// Returns null unless the holder of the lease has requested this robot.
  [[nodiscard]] const Request* find_holder_request() const;
  [[nodiscard]] bool is_read_by_holder(ChannelId channel) const;
  [[nodiscard]] bool may_command(const Request& request) const;
  [[nodiscard]] bool is_moving_here() const {
    return connection_.epoch == 0 && gateway_.has_standby(peer_);
  }
  /// Returns true if `request` is of a takeover that the next status may continue.
  [[nodiscard]] bool awaits_status(const Request& request) const {
    return !proof_ && request.action >= LeaseAction::release;
  }
  /// Returns true if the connected robot is the one that `request` is for, and could accept it.
  [[nodiscard]] bool may_change_lease(const Request& request) const;
  /// Returns false if `message` only repeats an observer's subscription.
  bool store_request(const OperatorRequest& message);
  /// Returns false if the robot's leg refuses the request.
  [[nodiscard]] bool forward_request(const OperatorRequest& message, const Request& stored_request);
  /// Keeps a supervisor's first commands with `options` from passing its queued `request`.
  void repeat_preemption(Request& request, const SendOptions& options);
  void copy_commands_to_observers(const RelayBatch& batch);
  /// Copies the `unconfirmed_commands_` of the holder, and removes those that have expired.
  void copy_confirmed_commands();
  /// Returns LeaseRequest::has_application_datagrams.
  [[nodiscard]] bool check_application_datagrams();
  void flush_uplink() { uplink_.flush_overdue_batches(kNever); }
  void post_reset(Epoch epoch, const Reset& reset);
  /// Returns false if `status` exceeds the limit of lease changes, and is ignored.
  [[nodiscard]] bool apply_status(TimePoint send_time, const LeaseStatus& status);
  /// Tells a standby connection of the robot whether its operator is here.
  void announce_operator();
  /// Applies a change of the requests or of the lease to the observers and the endpoint.
  void apply_requests();
  void post_uplink(RelayBatch batch, std::span<const Delivery> deliveries);
  /// Returns a subchannel of an operator's leg that other robots are unlikely to use.
  [[nodiscard]] std::uint16_t get_subchannel(SubstreamId substream, Direction direction) const;
  void post_to_operator(const Request& request, const RelayBatch& batch);
  void post_to_operator(const Request& request, const ControlMessage& message,
                        const SendOptions& options = kControlSendOptions);
  void post_answer(const Request& request, RequestProgress progress) {
    post_to_operator(request,
                     GatewayAnswer{progress, request.is_supervisor, lease_.get_robot_name()});
  }
  void post_last_reset(const Request& request);
  void retry_waiting_commands();

  PeerId peer_;
  api::InternalGateway& gateway_;
  Forwarder& forwarder_;
  Host& host_;
  RobotConnection& connection_;
  std::optional<RobotProof> proof_;
  bool has_left_ = false;  ///< The operator was told of the end of that connection's stream.
  DownlinkSource downlink_source_ = DownlinkSource::applications;
  /// Ends with the connection, because the next one may be that of a robot with the same key.
  LeaseView lease_;
  ChannelSet exempt_channels_;
  HealthReporter health_;
  std::map<std::string, Request> requests_;  ///< By the operator's Peer::name.
  DeadlineQueue<CommandBatch> waiting_commands_;
  /// Forwarded commands of a supervisor, whose copies wait for the status that names their term.
  DeadlineQueue<CommandBatch> unconfirmed_commands_;
  /// Until then, what the applications have sent before the lease may be in the send queue.
  TimePoint application_deadline_ = TimePoint::min();
  /// Those that have arrived before the connection's first status.
  DeadlineQueue<std::pair<HeldDelivery, StreamHeader>> early_datagrams_;
  ObserverSet observers_{peer_, forwarder_, connection_};
  RateLimiter query_limiter_;
  TimePoint forward_time_ = TimePoint::min();  ///< Of the latest request to the robot.
  TimePoint announcement_time_ = TimePoint::min();
  BatchAssembler uplink_{std::bind_front(&RobotLeg::post_uplink, this)};
};

}  // namespace mpdgram::takeover
