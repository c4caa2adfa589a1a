#include "daemon/takeover/operator_relay.h"

#include <algorithm>

#include "daemon/common/logging.h"
#include "daemon/config/peer_file.h"

// The result of a send is ignored wherever the sender repeats the message, or the operator detects
// its loss from the sequence numbers. The endpoint counts and logs every refusal.

namespace mpdgram::daemon {
namespace {

/// How long a gateway keeps an operator's request that is not repeated.
constexpr Duration kRequestTimeout = std::chrono::seconds{3};

}  // namespace

void OperatorRelay::handle_operator_delivery(const Delivery& delivery,
                                             std::string_view operator_name) {
  if (delivery.channel != kControlChannel) {
    return;
  }
  RelayMessage message{.direction = RelayMessage::Direction::to_robot,
                       .source_worker = worker_index_,
                       .operator_peer = delivery.peer,
                       .operator_epoch = delivery.epoch,
                       .operator_name = std::string{operator_name},
                       .options = delivery.get_relay_options(kControlChannel, Priority::high),
                       .size = delivery.payload.size()};
  std::ranges::copy(delivery.payload, message.buffer.begin());

  if (const auto command = decode_message_as<Command>(delivery.payload)) {
    message.options.priority = command->priority;
    post_message(operators_[delivery.peer].robot_worker, message);
  } else if (const auto request = decode_message_as<LeaseRequest>(delivery.payload)) {
    if (!gateway_.find_robot(request->name)) {
      ControlBuffer buffer;
      (void)gateway_.send(delivery.peer, encode_control_message(UnknownRobot{}, buffer),
                          kControlSendOptions);
      return;
    }
    for (std::size_t index = 0; index < mailboxes_.size(); ++index) {
      post_message(index, message);
    }
  }
}

void OperatorRelay::handle_operator_event(const Event& event, std::string_view operator_name) {
  if (std::holds_alternative<Connected>(event.detail)) {
    operators_[event.peer].epoch = event.epoch;
  } else if (std::holds_alternative<Gap>(event.detail) ||
             std::holds_alternative<Reset>(event.detail)) {
    RelayMessage message{.operator_name = std::string{operator_name}};
    message.size = encode_control_message(RelayedGap{}, message.buffer).size();
    post_message(operators_[event.peer].robot_worker, message);
  }
}

void OperatorRelay::handle_robot_delivery(const Delivery& delivery) {
  if (delivery.channel != kControlChannel) {
    if (const Request* const request = find_holder_request(delivery.peer)) {
      post_delivery(*request, delivery);
    }
  } else if (const auto status = decode_message_as<LeaseStatus>(delivery.payload)) {
    update_lease(delivery, *status);
    for (const auto& [operator_name, request] : requests_) {
      if (request.robot == delivery.peer) {
        post_delivery(request, delivery);
      }
    }
  }
}

void OperatorRelay::handle_robot_event(const Event& event) {
  if (std::holds_alternative<Connected>(event.detail)) {
    robot_epochs_[event.peer] = event.epoch;
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    if (const Request* const request = find_holder_request(event.peer)) {
      post_to_operator(*request, RelayedReset{event.epoch, reset->reason}, kControlSendOptions);
    }
    if (const auto entry = robot_epochs_.find(event.peer);
        entry != robot_epochs_.end() && entry->second == event.epoch) {
      robot_epochs_.erase(entry);
    }
  }
}

void OperatorRelay::handle_messages() {
  for (const RelayMessage& message : mailboxes_[worker_index_]->take_messages()) {
    if (message.direction == RelayMessage::Direction::to_operator) {
      send_to_operator(message);
    } else if (const auto command = decode_message_as<Command>(message.get_bytes())) {
      forward_command(message, *command);
    } else if (const auto request = decode_message_as<LeaseRequest>(message.get_bytes())) {
      forward_request(message, *request);
    } else if (decode_message_as<RelayedGap>(message.get_bytes())) {
      forward_gap(message);
    }
  }
}

void OperatorRelay::remove_expired_state(TimePoint now) {
  const auto is_expired = [now](const auto& entry) { return entry.second.expiry <= now; };
  absl::erase_if(requests_, is_expired);
  absl::erase_if(leases_, is_expired);
}

std::string_view OperatorRelay::get_lease_holder(PeerId robot) const {
  const auto lease = leases_.find(robot);
  return lease == leases_.end() ? std::string_view{} : lease->second.operator_name;
}

void OperatorRelay::forward_request(const RelayMessage& message, const LeaseRequest& request) {
  const auto robot = gateway_.find_robot(request.name);
  if (!robot) {
    return;
  }
  requests_[message.operator_name] = {.worker_index = message.source_worker,
                                      .operator_peer = message.operator_peer,
                                      .operator_epoch = message.operator_epoch,
                                      .session = request.session,
                                      .robot = *robot,
                                      .expiry = *message.options.capture_time + kRequestTimeout};
  if (robot_epochs_.contains(*robot)) {
    ControlBuffer buffer;
    const LeaseRequest forwarded{request.session, request.is_release, message.operator_name};
    (void)gateway_.send(*robot, encode_control_message(forwarded, buffer), message.options);
    send_pending_gap(*robot);
  }
}

void OperatorRelay::forward_command(const RelayMessage& message, const Command& command) {
  // The robot checks the session only, so the gateway must check that it is this operator's.
  const Request* const request = find_granted_request(message.operator_name);
  if (request == nullptr || request->session != command.session) {
    counters_.count_drops(ChannelDropReason::not_lease_holder);
    return;
  }
  send_pending_gap(request->robot);
  if (!gateway_.send(request->robot, message.get_bytes(), message.options)) {
    robots_with_pending_gap_.insert(request->robot);
  }
}

void OperatorRelay::forward_gap(const RelayMessage& message) {
  if (const Request* const request = find_granted_request(message.operator_name)) {
    robots_with_pending_gap_.insert(request->robot);
    send_pending_gap(request->robot);
  }
}

void OperatorRelay::send_pending_gap(PeerId robot) {
  ControlBuffer buffer;
  if (robots_with_pending_gap_.contains(robot) &&
      gateway_.send(robot, encode_control_message(RelayedGap{}, buffer), kControlSendOptions)) {
    robots_with_pending_gap_.erase(robot);
  }
}

void OperatorRelay::update_lease(const Delivery& delivery, const LeaseStatus& status) {
  const std::string_view holder = get_lease_holder(delivery.peer);
  const std::string& robot_name = gateway_.get_peer(delivery.peer)->name;
  if (status.operator_name.empty()) {
    if (!holder.empty()) {
      log_message(LogLevel::info, "{}: operator {} released the lease", robot_name, holder);
    }
    leases_.erase(delivery.peer);
    return;
  }
  if (status.operator_name != holder) {
    log_message(LogLevel::info, "{}: operator {} holds the lease", robot_name,
                status.operator_name);
  }
  leases_[delivery.peer] = {std::string{status.operator_name}, status.session,
                            delivery.capture_time + status.remaining_time};
}

const OperatorRelay::Request* OperatorRelay::find_holder_request(PeerId robot) const {
  const auto lease = leases_.find(robot);
  if (lease == leases_.end()) {
    return nullptr;
  }
  // A robot can name any operator, so the operator's own request must name that robot too.
  const auto request = requests_.find(lease->second.operator_name);
  const bool is_match = request != requests_.end() && request->second.robot == robot &&
                        request->second.session == lease->second.session;
  return is_match ? &request->second : nullptr;
}

const OperatorRelay::Request* OperatorRelay::find_granted_request(
    const std::string& operator_name) const {
  const auto request = requests_.find(operator_name);
  const bool is_granted =
      request != requests_.end() && find_holder_request(request->second.robot) == &request->second;
  return is_granted ? &request->second : nullptr;
}

void OperatorRelay::post_to_operator(const Request& request, const ControlMessage& content,
                                     const SendOptions& options) {
  RelayMessage message{.direction = RelayMessage::Direction::to_operator,
                       .source_worker = worker_index_,
                       .operator_peer = request.operator_peer,
                       .operator_epoch = request.operator_epoch,
                       .options = options};
  message.size = encode_control_message(content, message.buffer).size();
  post_message(request.worker_index, message);
}

void OperatorRelay::post_delivery(const Request& request, const Delivery& delivery) {
  // One priority for everything keeps the robot's order on the operator's connection.
  post_to_operator(request,
                   RelayedDatagram{delivery.epoch, delivery.sequence, delivery.channel,
                                   Fragment::whole, delivery.payload},
                   delivery.get_relay_options(kControlChannel, kControlSendOptions.priority));
}

void OperatorRelay::send_to_operator(const RelayMessage& message) {
  Operator& state = operators_[message.operator_peer];
  if (message.operator_epoch < state.epoch) {
    return;  // The new connection may belong to the takeover of another robot.
  }
  state.robot_worker = message.source_worker;
  if (message.size <= state.max_message_size) {
    const auto result = gateway_.send(message.operator_peer, message.get_bytes(), message.options);
    if (result || result.error().reason != RefusalReason::too_large) {
      return;
    }
    state.max_message_size = message.size - 1;
  }
  if (const auto datagram = decode_message_as<RelayedDatagram>(message.get_bytes())) {
    std::array<ControlBuffer, 2> buffers;
    (void)gateway_.send_batch(message.operator_peer, encode_fragments(*datagram, buffers),
                              message.options);
  }
}

void OperatorRelay::post_message(std::size_t worker_index, const RelayMessage& message) {
  if (!mailboxes_[worker_index]->post_message(message)) {
    counters_.count_drops(ChannelDropReason::relay_overflow);
  }
}

}  // namespace mpdgram::daemon
