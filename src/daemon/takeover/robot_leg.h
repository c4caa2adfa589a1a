#pragma once

#include <functional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "daemon/takeover/lease_view.h"
#include "daemon/takeover/relay_exchange.h"

namespace mpdgram::daemon {

/// Receives the LeaseChange events of robots.
using RobotEventHandler = std::function<void(const Event&)>;

/// The half of the relay that faces the robots of one worker.
class RobotLeg {
 public:
  RobotLeg(RelayExchange& exchange, RobotEventHandler handle_lease_change)
      : exchange_(exchange), handle_lease_change_(std::move(handle_lease_change)) {}

  void handle_datagram(const Delivery& delivery);
  void handle_control_message(const Delivery& delivery, const ControlMessage& message);
  void handle_event(const Event& event);
  void forward_to_robot(const ToRobotLeg& message);
  void remove_expired_state(TimePoint now);

  [[nodiscard]] std::string_view get_lease_holder(PeerId robot) const;
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now, PeerId robot) const;

 private:
  /// An operator's latest LeaseRequest. Every worker has a copy.
  struct Request {
    OperatorRoute route;
    SessionId session{};
    PeerId robot{};
    TimePoint expiry;
    bool is_preempting = false;
  };
  struct Connection {
    Epoch epoch = 0;
    bool is_reachable = true;
  };
  /// A robot that has sent a LeaseStatus.
  struct Takeover {
    /// Ends with the connection, because the next one may be that of a robot with the same key.
    LeaseView lease;
    HealthReporter health;
    bool has_pending_gap = false;
  };

  Takeover& find_or_create_takeover(PeerId robot);
  void handle_status(const Delivery& delivery, const LeaseStatus& status);
  void end_takeover(PeerId robot);
  void forward_request(const ToRobotLeg& message, LeaseRequest request);
  void forward_commands(const ToRobotLeg& message, SessionId session);
  void report_dropped_commands(const Request& request, RefusalReason reason, std::size_t count);
  void send_pending_gap(PeerId robot);
  [[nodiscard]] const Request* find_holder_request(PeerId robot) const;
  /// Returns null unless the operator holds the lease that it has requested.
  [[nodiscard]] const Request* find_granted_request(const std::string& operator_name) const;
  void post_to_operator_leg(const OperatorRoute& route, const RelayBatch& batch);
  void post_to_operator_leg(const OperatorRoute& route, const ControlMessage& message);

  RelayExchange& exchange_;
  RobotEventHandler handle_lease_change_;
  absl::flat_hash_map<std::string, Request> requests_;  ///< By operator name.
  absl::flat_hash_map<PeerId, Connection> connections_;
  absl::flat_hash_map<PeerId, Takeover> takeovers_;
};

}  // namespace mpdgram::daemon
