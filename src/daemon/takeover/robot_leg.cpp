#include "daemon/takeover/robot_leg.h"

#include "api/internal_endpoint.h"

namespace mpdgram::daemon {
namespace {

using Request = TakeoverTable::Request;

/// How long a gateway keeps an operator's request that is not repeated.
constexpr Duration kRequestTimeout = std::chrono::seconds{3};

EncodedMessage encode_relayed_datagram(const Delivery& delivery) {
  return encode_control_message(RelayedDatagram{delivery.epoch, delivery.sequence, delivery.channel,
                                                delivery.priority, delivery.payload});
}

RelayBatch wrap_delivery(const Delivery& delivery) {
  return {{encode_relayed_datagram(delivery)},
          delivery.get_relay_options(kControlChannel, kControlSendOptions.priority)};
}

}  // namespace

void RobotLeg::handle_datagram(const Delivery& delivery) {
  if (table_.find_holder_request(delivery.peer) != nullptr) {
    assembler_.add_datagram(delivery, encode_relayed_datagram(delivery));
  }
}

void RobotLeg::post_uplink(PeerId robot, Epoch /*epoch*/, const RelayBatch& batch) {
  if (const Request* const request = table_.find_holder_request(robot)) {
    exchange_.post_to_operator(request->route, batch);
  } else {
    exchange_.discard_batch(batch);
  }
}

void RobotLeg::handle_control_message(const Delivery& delivery, const ControlMessage& message) {
  assembler_.flush_batch(delivery.peer);
  if (std::holds_alternative<LeaseRequest>(message)) {
    exchange_.send_message(delivery.peer, GatewayAnswer{RequestProgress::not_operator});
    return;
  }
  EncodedMessage public_answer;  // For the operators who do not hold the lease.
  if (const auto* status = std::get_if<LeaseStatus>(&message)) {
    table_.apply_status(delivery, *status);
    LeaseStatus public_status = *status;
    public_status.session = {};
    public_answer = encode_control_message(public_status);
  } else if (std::holds_alternative<Unsupported>(message)) {
    public_answer = encode_control_message(message);
  }
  Delivery public_delivery = delivery;
  public_delivery.payload = public_answer;
  const Request* const holder_request = table_.find_holder_request(delivery.peer);
  for (const auto& [operator_name, request] : table_.get_requests()) {
    if (&request == holder_request) {
      exchange_.post_to_operator(request.route, wrap_delivery(delivery));
    } else if (request.robot == delivery.peer && !public_answer.empty()) {
      exchange_.post_to_operator(request.route, wrap_delivery(public_delivery));
    }
  }
}

void RobotLeg::handle_event(const Event& event) {
  assembler_.handle_event(event);
  const Request* const request = table_.find_holder_request(event.peer);
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    const std::uint32_t count = exchange_.handle_outcome(event.peer, *report);
    if (report->outcome == Outcome::refused && count > 0 && request != nullptr) {
      commands_.report_refusal(*request, report->refusal_reason, count);
    }
  } else if (const auto* hint = std::get_if<LossHint>(&event.detail)) {
    exchange_.handle_loss_hint(event.peer, *hint);
  } else if (const auto* reset = std::get_if<Reset>(&event.detail);
             reset != nullptr && request != nullptr) {
    exchange_.post_to_operator(request->route, RelayedReset{event.epoch, reset->reason});
  }
  table_.handle_robot_event(event);
  if (std::holds_alternative<Connected>(event.detail)) {
    commands_.retry_waiting_commands();
  }
}

void RobotLeg::forward_to_robot(const ToRobotLeg& message) {
  const Payload bytes = message.batch.messages.front();
  if (decode_message_as<Command>(bytes)) {
    commands_.forward_commands(message);
  } else if (const auto lease_request = decode_message_as<LeaseRequest>(bytes)) {
    forward_request(message, *lease_request);
  } else if (const Request* const request = table_.find_request(message.operator_name);
             request != nullptr && table_.is_granted(*request)) {
    commands_.add_gap(request->robot);
    commands_.send_pending_gap(request->robot);
  }
}

void RobotLeg::forward_request(const ToRobotLeg& message, LeaseRequest request) {
  const auto robot = exchange_.get_gateway().find_robot(request.name);
  if (!robot) {
    return;
  }
  const TimePoint send_time = *message.batch.options.capture_time;
  table_.set_request(message.operator_name,
                     {message.route, request.session, request.action, request.is_supervisor, *robot,
                      send_time + kRequestTimeout});
  const TakeoverTable::Connection* const connection = table_.find_connection(*robot);
  if (connection == nullptr) {
    return;
  }
  request.name = message.operator_name;
  const bool is_forwarded =
      exchange_.send_message(*robot, request, message.batch.options) && connection->is_reachable;
  if (table_.is_granted(*table_.find_request(message.operator_name))) {
    table_.find_or_create_takeover(*robot).health.update_health(send_time, request.health);
    commands_.send_pending_gap(*robot);
    return;
  }
  const auto progress = is_forwarded ? RequestProgress::forwarded : RequestProgress::robot_silent;
  exchange_.post_to_operator(message.route, GatewayAnswer{progress, request.is_supervisor});
  if (request.health.has_duplicate) {
    table_.find_or_create_takeover(*robot).health.record_duplicate(send_time);
  }
}

}  // namespace mpdgram::daemon
