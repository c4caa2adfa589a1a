#pragma once

#include <string>

#include "daemon/channels/port_set.h"
#include "daemon/config/config.h"
#include "daemon/takeover/command_sender.h"
#include "daemon/takeover/health_monitor.h"
#include "daemon/takeover/lease_client.h"
#include "daemon/takeover/relay_receiver.h"
#include "daemon/takeover/robot_selector.h"

namespace mpdgram::daemon {

/// An operator's side of a takeover. It presents the links to all gateways to the applications as
/// one connection to the robot, and sends commands on the link through which the robot last sent.
class TakeoverClient {
 public:
  TakeoverClient(TimePoint now, const OperatorServiceConfig& config, SessionId session,
                 const GatewayLinks& links, PortSet& ports);

  void handle_delivery(GatewayLink& link, const Delivery& delivery);
  void handle_event(GatewayLink& link, const Event& event);
  /// Repeats the request. Must be called every 100 ms.
  void handle_tick(TimePoint now);
  [[nodiscard]] SendResult send_commands(Batch batch, const SendOptions& options);
  void release_lease(TimePoint now);

  /// Returns null until the robot has answered.
  [[nodiscard]] const GatewayLink* get_robot_link() const { return robot_link_; }
  [[nodiscard]] const LeaseClient& get_lease() const { return lease_; }
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now) const;

 private:
  void handle_relayed_datagram(GatewayLink& link, Delivery delivery,
                               const RelayedDatagram& datagram);
  /// Returns true if the robot's control message belongs to the selected instance's stream.
  [[nodiscard]] bool check_sender(TimePoint now, TimePoint send_time, Payload message);
  void handle_robot_message(TimePoint now, TimePoint send_time, Payload message);
  void handle_drop_report(const DropReport& report, std::string_view reporter_name);
  void write_stream_events();
  void write_event(const EventDetail& detail);
  void set_reachability(bool is_reachable);
  void send_request(const GatewayLink& link) const;
  void send_requests() const;
  /// Returns why the lease may not be requested yet, or an empty string.
  [[nodiscard]] std::string check_route(TimePoint now) const;
  /// Returns why the lease is not held or the robot is not heard, or an empty string.
  [[nodiscard]] std::string describe_blocking_reason(TimePoint now) const;

  const OperatorServiceConfig& config_;
  const GatewayLinks& links_;
  PortSet& ports_;
  GatewayLink* robot_link_ = nullptr;
  GatewayLink* command_link_ = nullptr;  ///< Differs from `robot_link_` during a failover.
  RobotSelector selector_;
  LeaseClient lease_;
  RelayReceiver receiver_;
  HealthMonitor monitor_;
  CommandSender commands_;
  HealthReporter reporter_;
  std::string incompatibility_;  ///< Describes the latest Unsupported message.
  TimePoint blocking_reason_log_time_;
  TimePoint last_arrival_time_ = kNever;  ///< Of the robot's datagrams.
  bool is_robot_reachable_ = true;
};

}  // namespace mpdgram::daemon
