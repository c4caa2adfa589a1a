#include "takeover/relay/operator_leg.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

constexpr std::size_t kMaxWaitingBatchCount = 256;
/// The robot's stream has one order, and does not delay the gateway's own messages.
constexpr std::uint16_t kStreamSubchannel = 1;
constexpr std::uint16_t kDeferredSubchannel = 2;

}  // namespace

void OperatorLeg::handle_command(const Delivery& delivery, const Command& command) {
  if (command.session != session_) {
    drops_.count_drops(Direction::commands, MissCause::not_lease_holder, 1);
    return;
  }
  Delivery unwrapped = delivery;
  unwrapped.channel = command.channel;
  commands_.add_datagram(unwrapped, {delivery.payload.begin(), delivery.payload.end()});
}

void OperatorLeg::handle_request(const Delivery& delivery, LeaseRequest request) {
  commands_.flush_batch();
  drops_.flush_reports(
      [this](const DropReport& report) { return forwarder_.send_message(peer_, report); });
  if (!gateway_.find_robot(request.name)) {
    forwarder_.send_message(peer_, GatewayAnswer{RequestProgress::unknown_robot});
    return;
  }
  session_ = request.session;
  request.is_supervisor = get_identity().role == PeerRole::supervisor;
  request.operator_rate = gateway_.get_send_rate(peer_);
  std::string robot_name{std::exchange(request.name, {})};
  const RelayMessage message = OperatorRequest{
      get_route(delivery.epoch), get_identity().name, std::move(robot_name), std::move(request),
      delivery.get_relay_options(kControlChannel, kControlSendOptions.priority)};
  for (std::size_t index = 0; index < bus_.get_worker_count(); ++index) {
    forwarder_.post_message(index, message);
  }
}

void OperatorLeg::handle_event(const Event& event) {
  commands_.handle_event(event);
  if (const OutcomeReport* const refusal = forwarder_.handle_feedback(event)) {
    drops_.count_drops(Direction::uplink,
                       to_miss_cause(refusal->refusal_reason, MissCause::operator_link_full),
                       refusal->count);
  } else if (std::holds_alternative<Connected>(event.detail)) {
    // The new connection may belong to the takeover of another robot.
    epoch_ = event.epoch;
    session_.reset();
    lowest_priority_ = Priority::high;
    drops_ = {};
    while (const auto batch = waiting_batches_.pop_due(kNever)) {
      forwarder_.discard_batch(*batch);
    }
  } else if (std::holds_alternative<Writable>(event.detail)) {
    send_waiting_batches();
  } else if (std::holds_alternative<Gap>(event.detail) ||
             std::holds_alternative<Reset>(event.detail)) {
    forwarder_.post_message(robot_worker_index_, CommandGap{get_identity().name});
  }
}

void OperatorLeg::handle_message(const StreamBatch& message) {
  RelayBatch batch = message.batch;
  if (message.route.epoch < epoch_) {
    forwarder_.discard_batch(batch);
    return;
  }
  robot_worker_index_ = message.robot_worker_index;
  if (batch.is_deferred) {
    batch.options.priority = Priority::low;
    batch.options.subchannel = kDeferredSubchannel;
    if (const auto refusal = forwarder_.send_batch(peer_, batch)) {
      drop_batch(batch, *refusal);
    }
    return;
  }
  // Low priority reserves slack that a second leg does not have (journal/relay-feedback.md).
  const Priority priority = std::exchange(batch.options.priority, Priority::normal);
  batch.options.subchannel = kStreamSubchannel;
  lowest_priority_ = std::max(lowest_priority_, priority);
  const bool may_wait = batch.options.token == 0 || priority != lowest_priority_;
  waiting_batches_.push_back({std::move(batch)});
  send_waiting_batches();
  if (waiting_batches_.size() > (may_wait ? kMaxWaitingBatchCount : 0)) {
    drop_batch(waiting_batches_.extract(waiting_batches_.size() - 1), RefusalReason::would_block);
  }
}

void OperatorLeg::handle_message(const DropNotice& message) {
  if (message.route.epoch >= epoch_) {
    drops_.count_drops(message.report.direction, message.report.cause, message.report.count);
  }
}

void OperatorLeg::post_commands(Epoch epoch, const RelayBatch& batch) {
  if (!forwarder_.post_message(robot_worker_index_,
                               CommandBatch{get_route(epoch), get_identity().name, batch})) {
    forwarder_.discard_batch(batch);
    drops_.count_drops(Direction::commands, MissCause::gateway_overloaded, batch.messages.size());
  }
}

void OperatorLeg::send_waiting_batches() {
  while (!waiting_batches_.empty()) {
    const auto refusal = forwarder_.send_batch(peer_, waiting_batches_[0].value);
    if (refusal == RefusalReason::would_block) {
      return;
    }
    const RelayBatch batch = waiting_batches_.extract(0);
    if (refusal) {
      drop_batch(batch, *refusal);
    }
  }
}

void OperatorLeg::drop_batch(const RelayBatch& batch, RefusalReason reason) {
  if (batch.options.token != 0) {
    forwarder_.discard_batch(batch);
    drops_.count_drops(Direction::uplink, to_miss_cause(reason, MissCause::operator_link_full),
                       batch.messages.size());
  }
}

}  // namespace mpdgram::takeover
