#pragma once

#include "daemon/takeover/command_forwarder.h"

namespace mpdgram::daemon {

/// The half of the relay that faces the robots of one worker.
class RobotLeg {
 public:
  RobotLeg(RelayExchange& exchange, TakeoverTable& table, CommandForwarder& commands)
      : exchange_(exchange), table_(table), commands_(commands) {}

  void handle_datagram(const Delivery& delivery);
  void handle_control_message(const Delivery& delivery, const ControlMessage& message);
  void handle_event(const Event& event);
  void forward_to_robot(const ToRobotLeg& message);

 private:
  void forward_request(const ToRobotLeg& message, LeaseRequest request);

  RelayExchange& exchange_;
  TakeoverTable& table_;
  CommandForwarder& commands_;
};

}  // namespace mpdgram::daemon
