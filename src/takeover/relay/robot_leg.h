#pragma once

#include <map>
#include <set>

#include "base/channel_set.h"
#include "base/deadline_queue.h"
#include "takeover/lease_view.h"
#include "takeover/relay/uplink_relay.h"

namespace mpdgram::takeover {

/// The half of the relay that faces one robot. It exists only while operators request the robot,
/// or while the robot reports a lease.
///
/// A robot whose gateway is silent opens a standby connection a round trip or two before it moves.
/// Its operator is told at once, so commands already wait here when the robot connects.
///
/// Any connection may be that of a copy with the robot's key. It gets neither a command nor a
/// session until its status has shown that it is the robot which the operator has selected.
class RobotLeg {
 public:
  RobotLeg(PeerId peer, RobotConnection& connection, api::InternalGateway& gateway,
           Forwarder& forwarder, Host& host);
  RobotLeg(const RobotLeg&) = delete;
  RobotLeg& operator=(const RobotLeg&) = delete;
  ~RobotLeg() { flush_uplink(); }

  // From the robot.
  /// Returns true if the datagram is relayed to the holder of the lease.
  bool handle_datagram(const Delivery& delivery);
  void handle_control_message(const Delivery& delivery, const ControlMessage& message);
  /// Call it before `event` changes the RobotConnection.
  void handle_event(const Event& event);

  // From the operators' legs.
  void handle_message(const OperatorRequest& message);
  void handle_message(const CommandBatch& message);
  void handle_message(const CommandGap& message);
  void remove_request(const std::string& operator_name) { requests_.erase(operator_name); }

  /// Tells the operator if the robot is about to move here, has moved away, or has been sent the
  /// commands before a barrier. Cheap enough for every wake-up.
  void send_notices();
  void remove_expired_state(TimePoint now);

  [[nodiscard]] bool has_request(const std::string& operator_name) const {
    return requests_.contains(operator_name);
  }
  /// Returns true if the leg has no state that a new one would lack.
  [[nodiscard]] bool is_idle(TimePoint now) const;
  /// Returns true if the robot accepts datagrams of the gateway's applications on `channel`.
  [[nodiscard]] bool is_channel_open(ChannelId channel) const;
  /// Returns the channels that the holder of the lease reads.
  [[nodiscard]] ChannelSet get_read_channels() const;
  [[nodiscard]] const std::string& get_holder_name() const { return lease_.get_holder_name(); }
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now) const {
    return health_.get_diagnosis(now);
  }

 private:
  /// An operator's latest LeaseRequest.
  struct Request {
    OperatorRoute route;
    SessionId session{};
    LeaseAction action = LeaseAction::query;
    bool is_supervisor = false;
    bool is_command_route = false;
    ChannelSet read_channels;
    TimePoint expiry;
    InstanceId instance{};
    SendRate operator_rate;
    Milliseconds gateway_age{};
    std::uint32_t reader_version = 0;
    Milliseconds operator_rtt{};
    bool is_searching = false;
    bool has_exempt_channels = true;
    TimePoint arrival_time;
    std::optional<OperatorRequest> preemption;    ///< The message, if a supervisor acquires.
    std::set<std::uint16_t> ordered_subchannels;  ///< Those that have had a copy of it.
  };
  /// What the latest status on the current connection has named.
  struct RobotProof {
    InstanceId instance{};
    SessionId session{};
  };
  /// A datagram that has arrived before the connection's first status.
  struct EarlyDatagram {
    Delivery delivery;
    std::vector<std::byte> payload;
  };

  [[nodiscard]] const Request* find_request(const std::string& operator_name) const;
  /// Returns null unless the holder of the lease has requested this robot.
  [[nodiscard]] const Request* find_holder_request() const;
  [[nodiscard]] bool may_command(const Request& request) const;
  [[nodiscard]] bool is_moving_here() const {
    return connection_.epoch == 0 && gateway_.has_standby(peer_);
  }
  /// Returns true if `request` is of a takeover that the next status may continue.
  [[nodiscard]] bool awaits_status(const Request& request) const {
    return !proof_ && request.action >= LeaseAction::release;
  }
  /// Returns true if the connected robot is the one that `request` is for, and could grant it.
  [[nodiscard]] bool may_change_lease(const Request& request) const;
  /// Returns false if the robot's leg refuses the request.
  [[nodiscard]] bool forward_request(const OperatorRequest& message, const Request& stored_request);
  /// Keeps a supervisor's first commands with `options` from passing its queued `request`.
  void repeat_preemption(Request& request, const SendOptions& options);
  [[nodiscard]] bool hold_early_datagram(const Delivery& delivery);
  void flush_uplink();
  void post_reset(Epoch epoch, const Reset& reset);
  /// Before a connection's first status, returns the request of an operator whose commands may
  /// still take the robot's previous gateway. Otherwise returns null.
  [[nodiscard]] const Request* find_arriving_request() const;
  /// Returns true if `request` must not reach the robot through this gateway yet.
  [[nodiscard]] bool is_premature(const Request& request) const;
  /// Returns false if `status` exceeds the limit of lease changes, and is ignored.
  [[nodiscard]] bool apply_status(TimePoint send_time, const LeaseStatus& status);
  void announce_standby();
  /// Tells a standby connection of the robot whether its operator is here.
  void announce_operator();
  /// Tells the endpoint what follows from the holder's latest request.
  void apply_holder_request();
  void post_uplink(Epoch epoch, const RelayBatch& batch);
  void retry_waiting_commands();
  void report_refusal(const OperatorRoute& route, RefusalReason reason, std::uint64_t count);
  void post_drops(const OperatorRoute& route, MissCause cause, std::uint64_t count);
  void send_pending_gap();

  PeerId peer_;
  api::InternalGateway& gateway_;
  Forwarder& forwarder_;
  Host& host_;
  RobotConnection& connection_;
  TimePoint connection_time_ = TimePoint::min();
  std::optional<RobotProof> proof_;
  /// Until then, the robot counts as still having its previous connection.
  TimePoint arrival_end_time_ = TimePoint::min();
  bool has_left_ = false;  ///< The operator was told of the end of that connection's stream.
  DownlinkSource downlink_source_ = DownlinkSource::applications;
  /// For the holder's latest barrier, until it is sent.
  std::optional<BarrierAnswer> barrier_answer_;
  /// Ends with the connection, because the next one may be that of a robot with the same key.
  LeaseView lease_;
  ChannelSet exempt_channels_;
  HealthReporter health_;
  std::map<std::string, Request> requests_;  ///< By operator name.
  DeadlineQueue<CommandBatch> waiting_commands_;
  DeadlineQueue<EarlyDatagram> early_datagrams_;
  RateLimiter query_limiter_;
  bool has_pending_gap_ = false;
  RateLimiter gap_limiter_;
  TimePoint announcement_time_ = TimePoint::min();
  UplinkRelay uplink_{connection_, forwarder_, std::bind_front(&RobotLeg::post_uplink, this)};
};

}  // namespace mpdgram::takeover
