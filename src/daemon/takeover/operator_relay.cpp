#include "daemon/takeover/operator_relay.h"

namespace mpdgram::daemon {

void OperatorRelay::handle_operator_delivery(const Delivery& delivery) {
  if (delivery.channel != kControlChannel) {
    return;
  }
  if (const auto message = accept_control_message(delivery)) {
    operator_leg_.handle_control_message(delivery, *message);
  }
}

void OperatorRelay::handle_robot_delivery(const Delivery& delivery) {
  if (delivery.channel != kControlChannel) {
    robot_leg_.handle_datagram(delivery);
  } else if (const auto message = accept_control_message(delivery)) {
    robot_leg_.handle_control_message(delivery, *message);
  }
}

void OperatorRelay::handle_messages() {
  for (const RelayMessage& message : exchange_.take_messages()) {
    if (const auto* to_robot = std::get_if<ToRobotLeg>(&message)) {
      robot_leg_.forward_to_robot(*to_robot);
    } else if (const auto* to_operator = std::get_if<ToOperatorLeg>(&message)) {
      operator_leg_.forward_to_operator(*to_operator);
    } else if (const auto* notice = std::get_if<LossNotice>(&message)) {
      exchange_.record_loss(*notice);
    } else {
      exchange_.settle_receipt(std::get<Settlement>(message));
    }
  }
  exchange_.flush_losses();
}

void OperatorRelay::send_notices() {
  commands_.announce_standbys();
  exchange_.flush_losses();
}

void OperatorRelay::remove_expired_state(TimePoint now) {
  table_.remove_expired_state(now);
  commands_.retry_waiting_commands();
  exchange_.expire_receipts(now);
}

std::string_view OperatorRelay::get_lease_holder(PeerId robot) const {
  const TakeoverTable::Takeover* const takeover = table_.find_takeover(robot);
  return takeover != nullptr ? takeover->lease.get_holder_name() : std::string_view{};
}

TakeoverDiagnosis OperatorRelay::get_diagnosis(TimePoint now, PeerId robot) const {
  const TakeoverTable::Takeover* const takeover = table_.find_takeover(robot);
  return takeover != nullptr ? takeover->health.get_diagnosis(now) : TakeoverDiagnosis{};
}

std::optional<ControlMessage> OperatorRelay::accept_control_message(const Delivery& delivery) {
  const auto message = decode_control_message(delivery.payload);
  if (!message) {
    exchange_.send_message(delivery.peer, message.error());
    return std::nullopt;
  }
  if (!std::holds_alternative<Command>(*message)) {
    delivery.receipt.confirm();
  }
  return *message;
}

}  // namespace mpdgram::daemon
