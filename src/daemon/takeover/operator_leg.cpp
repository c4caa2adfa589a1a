#include "daemon/takeover/operator_leg.h"

#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {

void OperatorLeg::handle_control_message(const Delivery& delivery, const ControlMessage& message) {
  if (std::holds_alternative<Command>(message)) {
    assembler_.add_datagram(delivery, {delivery.payload.begin(), delivery.payload.end()});
  } else if (const auto* request = std::get_if<LeaseRequest>(&message)) {
    assembler_.flush_batch(delivery.peer);
    handle_request(delivery, *request);
  }
}

void OperatorLeg::handle_event(const Event& event) {
  assembler_.handle_event(event);
  Operator& state = get_operator(event.peer);
  if (std::holds_alternative<Connected>(event.detail)) {
    state.epoch = event.epoch;
    state.queue.clear();
  } else if (std::holds_alternative<Writable>(event.detail)) {
    state.queue.send_waiting_batches();
  } else if (const auto* hint = std::get_if<LossHint>(&event.detail)) {
    exchange_.handle_loss_hint(event.peer, *hint);
  } else if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    const std::uint32_t count = exchange_.handle_outcome(event.peer, *report);
    if (report->outcome == Outcome::refused) {
      const MissCause cause = to_miss_cause(report->refusal_reason, MissCause::operator_link_full);
      state.queue.get_drops().count_drops(Direction::uplink, cause, count);
    }
  } else if (std::holds_alternative<Gap>(event.detail) ||
             std::holds_alternative<Reset>(event.detail)) {
    post_to_robot_leg(state.robot_worker_index, event.peer, event.epoch,
                      {{encode_control_message(RelayedGap{})}});
  }
}

void OperatorLeg::forward_to_operator(const ToOperatorLeg& message) {
  Operator& state = get_operator(message.route.peer);
  if (message.route.epoch < state.epoch) {
    // The new connection may belong to the takeover of another robot.
    exchange_.discard_batch(message.batch);
  } else if (const auto report = decode_message_as<DropReport>(message.batch.messages.front())) {
    state.queue.get_drops().count_drops(report->direction, report->cause, report->count);
  } else {
    state.robot_worker_index = message.robot_worker_index;
    state.queue.send_batch(message.batch);
  }
}

void OperatorLeg::handle_request(const Delivery& delivery, LeaseRequest request) {
  get_operator(delivery.peer).queue.get_drops().flush_reports([&](const DropReport& report) {
    return exchange_.send_message(delivery.peer, report);
  });
  const Gateway& gateway = exchange_.get_gateway();
  if (!gateway.find_robot(request.name)) {
    exchange_.send_message(delivery.peer, GatewayAnswer{RequestProgress::unknown_robot});
    return;
  }
  request.is_supervisor = gateway.get_peer(delivery.peer)->role == PeerRole::supervisor;
  request.operator_rate = gateway.get_send_rate(delivery.peer);
  const RelayBatch batch{{encode_control_message(request)},
                         delivery.get_relay_options(kControlChannel, Priority::high)};
  for (std::size_t index = 0; index < exchange_.get_worker_count(); ++index) {
    post_to_robot_leg(index, delivery.peer, delivery.epoch, batch);
  }
}

void OperatorLeg::post_commands(PeerId peer, Epoch epoch, const RelayBatch& batch) {
  Operator& state = get_operator(peer);
  if (!post_to_robot_leg(state.robot_worker_index, peer, epoch, batch)) {
    exchange_.discard_batch(batch);
    state.queue.get_drops().count_drops(Direction::commands, MissCause::gateway_overloaded,
                                        batch.messages.size());
  }
}

bool OperatorLeg::post_to_robot_leg(std::size_t worker_index, PeerId peer, Epoch epoch,
                                    const RelayBatch& batch) {
  const std::string& name = exchange_.get_gateway().get_peer(peer)->name;
  return exchange_.post_message(
      worker_index, ToRobotLeg{{exchange_.get_worker_index(), peer, epoch}, name, batch});
}

}  // namespace mpdgram::daemon
