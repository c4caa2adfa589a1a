#include "daemon/takeover/operator_leg.h"

#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {

void OperatorLeg::handle_control_message(const Delivery& delivery, const ControlMessage& message) {
  if (const auto* command = std::get_if<Command>(&message)) {
    handle_command(delivery, *command);
  } else if (const auto* request = std::get_if<LeaseRequest>(&message)) {
    handle_request(delivery, *request);
  }
}

void OperatorLeg::handle_event(const Event& event) {
  Operator& state = operators_[event.peer];
  if (std::holds_alternative<Connected>(event.detail)) {
    state = {.epoch = event.epoch, .robot_worker_index = state.robot_worker_index};
  } else if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    const std::uint32_t count = exchange_.handle_outcome(event.peer, *report);
    if (report->outcome == Outcome::refused) {
      state.drops.count_drops(Direction::uplink,
                              to_miss_cause(report->refusal_reason, MissCause::operator_link_full),
                              count);
    }
  } else if (std::holds_alternative<Gap>(event.detail) ||
             std::holds_alternative<Reset>(event.detail)) {
    post_to_robot_leg(state.robot_worker_index, event.peer, event.epoch,
                      {{encode_control_message(RelayedGap{})}});
  }
}

void OperatorLeg::forward_to_operator(const ToOperatorLeg& message) {
  const PeerId peer = message.route.peer;
  Operator& state = operators_[peer];
  if (message.route.epoch < state.epoch) {
    // The new connection may belong to the takeover of another robot.
    exchange_.discard_batch(message.batch);
    return;
  }
  if (const auto report = decode_message_as<DropReport>(message.batch.messages.front())) {
    state.drops.count_drops(report->direction, report->cause, report->count);
    return;
  }
  state.robot_worker_index = message.robot_worker_index;
  auto refusal = exchange_.send_batch(peer, message.batch);
  if (refusal == RefusalReason::too_large) {
    refusal = send_fragments(peer, message.batch);
  }
  if (refusal && message.batch.first_receipt) {
    exchange_.discard_batch(message.batch);
    state.drops.count_drops(Direction::uplink,
                            to_miss_cause(*refusal, MissCause::operator_link_full),
                            message.batch.messages.size());
  }
}

std::optional<RefusalReason> OperatorLeg::send_fragments(PeerId peer, const RelayBatch& batch) {
  RelayedDatagram first = *decode_message_as<RelayedDatagram>(batch.messages.front());
  RelayedDatagram second = first;
  first.fragment = Fragment::first;
  first.payload = first.payload.first(first.payload.size() / 2);
  second.fragment = Fragment::second;
  second.payload = second.payload.subspan(first.payload.size());
  exchange_.send_message(peer, first, batch.options);
  return exchange_.send_batch(
      peer, {{encode_control_message(second)}, batch.options, batch.first_receipt});
}

void OperatorLeg::handle_request(const Delivery& delivery, LeaseRequest request) {
  operators_[delivery.peer].drops.flush_reports(
      [&](const DropReport& report) { return exchange_.send_message(delivery.peer, report); });
  const Gateway& gateway = exchange_.get_gateway();
  if (!gateway.find_robot(request.name)) {
    exchange_.send_message(delivery.peer, GatewayAnswer{RequestProgress::unknown_robot});
    return;
  }
  request.is_supervisor = is_supervisor(*gateway.get_peer(delivery.peer));
  request.operator_rate = gateway.get_send_rate(delivery.peer);
  const RelayBatch batch{{encode_control_message(request)},
                         delivery.get_relay_options(kControlChannel, Priority::high)};
  for (std::size_t index = 0; index < exchange_.get_worker_count(); ++index) {
    post_to_robot_leg(index, delivery.peer, delivery.epoch, batch);
  }
}

void OperatorLeg::handle_command(const Delivery& delivery, const Command& command) {
  Operator& state = operators_[delivery.peer];
  const RelayBatch batch{{encode_control_message(command)},
                         delivery.get_relay_options(kControlChannel, command.priority),
                         exchange_.hold_receipt(delivery)};
  if (!post_to_robot_leg(state.robot_worker_index, delivery.peer, delivery.epoch, batch)) {
    exchange_.discard_batch(batch);
    state.drops.count_drops(Direction::commands, MissCause::gateway_overloaded,
                            batch.messages.size());
  }
}

bool OperatorLeg::post_to_robot_leg(std::size_t worker_index, PeerId peer, Epoch epoch,
                                    const RelayBatch& batch) {
  const std::string name{*get_operator_name(*exchange_.get_gateway().get_peer(peer))};
  return exchange_.post_message(
      worker_index, ToRobotLeg{{exchange_.get_worker_index(), peer, epoch}, name, batch});
}

}  // namespace mpdgram::daemon
