#include "takeover/relay/operator_leg.h"

#include <algorithm>

#include "base/relay_stream.h"

namespace mpdgram::takeover {
namespace {

/// For the waiting messages that have no application datagram. It is counted in full packets.
constexpr std::size_t kMaxWaitingControlBytes = 256 * kMaxPayloadSize;
/// An operator sends ten requests per second, and a few more in a move.
constexpr RateLimit kRequestLimit{.events_per_second = 40, .burst_size = 40};
constexpr Duration kCongestionMemory = std::chrono::milliseconds{500};

}  // namespace

void OperatorLeg::handle_command(const Delivery& delivery, const Command& command) {
  if (command.session != session_) {
    drops_.count_drops(Direction::commands, MissCause::not_lease_holder, 1);
    return;
  }
  Delivery unwrapped = delivery;
  unwrapped.channel = command.channel;
  commands_.add_datagram(unwrapped, encode_control_message(command), command.subchannel);
}

void OperatorLeg::handle_request(const Delivery& delivery, LeaseRequest request) {
  const TimePoint now = gateway_.get_time();
  commands_.flush_overdue_batches(request.state.has_queued_commands ? now : kNever);
  if (!request_limiter_.take_token(now, kRequestLimit)) {
    return;
  }
  control_options_ = make_control_options(delivery.deadline - delivery.capture_time);
  drops_.flush_reports([this](const DropReport& report) {
    return forwarder_.send_message(peer_, report, control_options_);
  });
  if (!gateway_.find_robot(request.name)) {
    forwarder_.send_message(peer_, GatewayAnswer{RequestProgress::unknown_robot}, control_options_);
    return;
  }
  session_ = request.session;
  request.is_supervisor = get_identity().role == PeerRole::supervisor;
  request.operator_rate = gateway_.get_send_rate(peer_);
  request.gateway_age = std::chrono::ceil<Milliseconds>(now - delivery.capture_time);
  std::string robot_name{std::exchange(request.name, {})};
  const RelayMessage message =
      OperatorRequest{get_route(delivery.epoch),
                      get_identity().name,
                      std::move(robot_name),
                      std::move(request),
                      delivery.get_relay_options(kControlChannel, kControlSendOptions.priority),
                      now < congestion_end_time_};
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
  } else if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    if (may_be_lost(*report) && is_relay_token(report->first_token)) {
      drops_.count_drops(Direction::uplink, MissCause::lost, report->count);
    }
  } else if (std::holds_alternative<Connected>(event.detail)) {
    // The new connection may belong to the takeover of another robot.
    epoch_ = event.epoch;
    session_.reset();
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
  if (!batch.options.capture_time) {  // It is a message of this gateway.
    batch.options = control_options_;
  }
  if (batch.options.token != 0) {
    const auto index = static_cast<std::size_t>(batch.options.priority);
    batch_deadlines_[index] = gateway_.get_time() + batch.options.lifetime;
    if ((batch.has_placeholders && std::exchange(is_placeholder_dropped_[index], false)) ||
        (batch.is_continuation && !finish_previous_part(batch.options.priority))) {
      drop_batch(batch, RefusalReason::would_block);
      return;
    }
  }
  if (batch.is_deferred) {
    send_deferred_batch(std::move(batch));
  } else {
    send_stream_batch(std::move(batch));
  }
}

std::optional<std::size_t> OperatorLeg::find_waiting_datagrams() const {
  return waiting_batches_.find_first(
      [](const auto& entry) { return entry.value.options.token != 0; });
}

bool OperatorLeg::finish_previous_part(Priority priority) {
  send_waiting_batches();
  if (const auto index = find_waiting_datagrams();
      index && waiting_batches_[*index].value.options.priority == priority) {
    drop_batch(waiting_batches_.extract(*index), RefusalReason::would_block);
  }
  return !is_dropped_[static_cast<std::size_t>(priority)];
}

std::optional<RefusalReason> OperatorLeg::send_batch(const RelayBatch& batch) {
  SendOptions options = batch.options;
  if (batch.is_deferred) {
    // It yields to the stream's datagrams of its own priority. The operator holds it until its end.
    options.priority = has_lower_traffic(options.priority) ? options.priority : Priority::low;
  } else if (batch.is_continuation || batch.is_placeholder) {
    // The rest of a batch may use the link's reserve, and a placeholder must not stall the stream.
    options.priority = Priority::high;
  }
  const auto refusal = forwarder_.send_batch(peer_, batch.messages, options);
  if (!refusal && options.token != 0) {
    is_dropped_[static_cast<std::size_t>(batch.options.priority)] = false;
  }
  return refusal;
}

bool OperatorLeg::has_lower_traffic(Priority priority) const {
  return std::ranges::any_of(
      std::span{batch_deadlines_}.subspan(static_cast<std::size_t>(priority) + 1),
      [now = gateway_.get_time()](TimePoint deadline) { return now < deadline; });
}

void OperatorLeg::send_deferred_batch(RelayBatch batch) {
  if (batch.placeholder.empty()) {
    send_deferred_datagrams(batch);
    return;
  }
  RelayBatch placeholder{.messages = {std::exchange(batch.placeholder, {})},
                         .options = batch.options,
                         .is_placeholder = true};
  placeholder.options.token = 0;
  if (batch.options.priority == Priority::high) {  // The placeholder could not pass it.
    send_stream_batch(std::move(placeholder));
    send_deferred_datagrams(batch);
  } else if (send_deferred_datagrams(batch)) {
    send_stream_batch(std::move(placeholder));
  }
}

bool OperatorLeg::send_deferred_datagrams(const RelayBatch& batch) {
  const auto index = static_cast<std::size_t>(batch.options.priority);
  // While the stream waits, the batch would overtake its placeholders.
  send_waiting_batches();
  const bool has_placeholders =
      !std::exchange(is_placeholder_dropped_[index], false) && waiting_batches_.empty();
  const auto refusal = has_placeholders ? send_batch(batch) : RefusalReason::would_block;
  if (refusal) {
    drop_batch(batch, *refusal);
  }
  return !refusal;
}

void OperatorLeg::send_stream_batch(RelayBatch batch) {
  const Priority priority = batch.options.priority;
  const bool has_datagrams = batch.options.token != 0;
  batch.options.subchannel = kStreamSubchannel;
  send_waiting_batches();
  if (const auto index = find_waiting_datagrams();
      index && (has_datagrams || !waiting_batches_[*index].value.is_continuation)) {
    if (waiting_batches_[*index].value.options.priority < priority) {
      drop_batch(batch, RefusalReason::would_block);
      return;
    }
    drop_batch(waiting_batches_.extract(*index), RefusalReason::would_block);
  }
  // A wait costs lifetime, and gains only a whole batch, or the capacity that a lower priority
  // would take.
  const bool may_wait = has_datagrams ? batch.is_continuation || has_lower_traffic(priority)
                                      : waiting_batches_.get_total_size() < kMaxWaitingControlBytes;
  const std::size_t size = has_datagrams ? 0 : std::max(batch.count_bytes(), kMaxPayloadSize);
  waiting_batches_.push_back({.value = std::move(batch), .size = size});
  send_waiting_batches();
  if (!may_wait && !waiting_batches_.empty()) {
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
    const auto refusal = send_batch(waiting_batches_[0].value);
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
  const auto index = static_cast<std::size_t>(batch.options.priority);
  if (batch.is_placeholder) {
    is_placeholder_dropped_[index] = true;
  } else if (batch.options.token != 0) {
    is_dropped_[index] = true;
    // Without a queue, a batch may have been refused only for the time that it waited for its end.
    if (reason == RefusalReason::would_block &&
        (!batch.has_placeholders || gateway_.has_queued_datagrams(peer_))) {
      congestion_end_time_ = gateway_.get_time() + kCongestionMemory;
    }
    forwarder_.discard_batch(batch);
    drops_.count_drops(Direction::uplink, to_miss_cause(reason, MissCause::operator_link_full),
                       batch.messages.size());
  }
}

}  // namespace mpdgram::takeover
