#pragma once

#include "daemon/takeover/batch_assembler.h"
#include "daemon/takeover/command_forwarder.h"

namespace mpdgram::daemon {

/// The half of the relay that faces the robots of one worker.
class RobotLeg {
 public:
  RobotLeg(RelayExchange& exchange, TakeoverTable& table, CommandForwarder& commands)
      : exchange_(exchange),
        table_(table),
        commands_(commands),
        assembler_(exchange, std::bind_front(&RobotLeg::post_uplink, this)) {}

  void handle_datagram(const Delivery& delivery);
  void handle_control_message(const Delivery& delivery, const ControlMessage& message);
  void handle_event(const Event& event);
  void forward_to_robot(const ToRobotLeg& message);

 private:
  void post_uplink(PeerId robot, Epoch epoch, const RelayBatch& batch);
  void forward_request(const ToRobotLeg& message, LeaseRequest request);

  RelayExchange& exchange_;
  TakeoverTable& table_;
  CommandForwarder& commands_;
  BatchAssembler assembler_;
};

}  // namespace mpdgram::daemon
