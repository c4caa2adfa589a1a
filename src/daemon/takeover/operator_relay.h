#pragma once

#include "daemon/takeover/operator_leg.h"
#include "daemon/takeover/robot_leg.h"

namespace mpdgram::daemon {

/// One worker's part in relaying between operators and robots.
///
/// All state is soft. Operators repeat their requests to every gateway, and robots report who holds
/// their lease, so a gateway relays as soon as a leased robot connects to it.
class OperatorRelay {
 public:
  OperatorRelay(api::InternalGateway& gateway, const RelayMailboxes& mailboxes,
                std::size_t worker_index, ChannelCounters& counters,
                RobotEventHandler handle_lease_change)
      : exchange_(gateway, mailboxes, worker_index, counters),
        table_(gateway, std::move(handle_lease_change)) {}

  void handle_operator_delivery(const Delivery& delivery);
  void handle_operator_event(const Event& event) { operator_leg_.handle_event(event); }
  void handle_robot_delivery(const Delivery& delivery);
  void handle_robot_event(const Event& event) { robot_leg_.handle_event(event); }
  /// Must follow each run of the endpoint.
  void send_notices();
  /// Handles the messages in this worker's mailbox.
  void handle_messages();
  void remove_expired_state(TimePoint now);

  /// Returns the operator whom `robot` last reported as its lease's holder, or an empty string.
  [[nodiscard]] std::string_view get_lease_holder(PeerId robot) const;
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now, PeerId robot) const;

 private:
  /// Decodes `delivery`, or else answers it with Unsupported.
  std::optional<ControlMessage> accept_control_message(const Delivery& delivery);

  RelayExchange exchange_;
  OperatorLeg operator_leg_{exchange_};
  TakeoverTable table_;
  CommandForwarder commands_{exchange_, table_};
  RobotLeg robot_leg_{exchange_, table_, commands_};
};

}  // namespace mpdgram::daemon
