#include "daemon/takeover/robot_leg.h"

#include "api/event_log.h"

namespace mpdgram::daemon {
namespace {

/// How long a gateway keeps an operator's request that is not repeated.
constexpr Duration kRequestTimeout = std::chrono::seconds{3};

RelayBatch wrap_delivery(const Delivery& delivery) {
  // One priority for everything keeps the robot's order on the operator's connection.
  return {
      {encode_control_message(RelayedDatagram{delivery.epoch, delivery.sequence, delivery.channel,
                                              Fragment::whole, delivery.payload})},
      delivery.get_relay_options(kControlChannel, kControlSendOptions.priority)};
}

}  // namespace

void RobotLeg::handle_datagram(const Delivery& delivery) {
  if (const Request* const request = find_holder_request(delivery.peer)) {
    RelayBatch batch = wrap_delivery(delivery);
    batch.first_receipt = exchange_.hold_receipt(delivery);
    post_to_operator_leg(request->route, batch);
  }
}

void RobotLeg::handle_control_message(const Delivery& delivery, const ControlMessage& message) {
  if (std::holds_alternative<LeaseRequest>(message)) {
    exchange_.send_message(delivery.peer, GatewayAnswer{RequestProgress::not_operator});
    return;
  }
  if (const auto* status = std::get_if<LeaseStatus>(&message)) {
    handle_status(delivery, *status);
  }
  const bool is_answer =
      std::holds_alternative<LeaseStatus>(message) || std::holds_alternative<Unsupported>(message);
  const Request* const holder_request = find_holder_request(delivery.peer);
  for (const auto& [operator_name, request] : requests_) {
    if (is_answer ? request.robot == delivery.peer : &request == holder_request) {
      post_to_operator_leg(request.route, wrap_delivery(delivery));
    }
  }
}

RobotLeg::Takeover& RobotLeg::find_or_create_takeover(PeerId robot) {
  if (const auto entry = takeovers_.find(robot); entry != takeovers_.end()) {
    return entry->second;
  }
  const auto handle_change = [this, robot](const LeaseChange& change) {
    const auto entry = connections_.find(robot);
    handle_lease_change_(
        {robot, entry != connections_.end() ? entry->second.epoch : Epoch{}, change});
  };
  const auto handle_record = [this, robot](const EventRecord& record) {
    api::record_event(exchange_.get_gateway(), robot, record);
  };
  const std::string& name = exchange_.get_gateway().get_peer(robot)->name;
  return takeovers_
      .emplace(robot, Takeover{{name, handle_change, handle_record}, HealthReporter{name}})
      .first->second;
}

void RobotLeg::handle_status(const Delivery& delivery, const LeaseStatus& status) {
  Takeover& takeover = find_or_create_takeover(delivery.peer);
  if (takeover.lease.apply_status(delivery.capture_time, status)) {
    takeover.health.clear_health();
  }
  if (status.has_duplicate) {
    takeover.health.record_duplicate(delivery.capture_time);
  }
}

void RobotLeg::handle_event(const Event& event) {
  const Request* const request = find_holder_request(event.peer);
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    const std::uint32_t count = exchange_.handle_outcome(event.peer, *report);
    if (report->outcome == Outcome::refused && count > 0 && request != nullptr) {
      report_dropped_commands(*request, report->refusal_reason, count);
    }
    return;
  }
  if (std::holds_alternative<Connected>(event.detail)) {
    end_takeover(event.peer);
    connections_[event.peer] = {event.epoch};
    return;
  }
  const auto connection = connections_.find(event.peer);
  const bool is_current =
      connection != connections_.end() && connection->second.epoch == event.epoch;
  if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    if (request != nullptr) {
      post_to_operator_leg(request->route, RelayedReset{event.epoch, reset->reason});
    }
    if (is_current) {
      end_takeover(event.peer);
      connections_.erase(connection);
    }
  } else if (const auto* reachability = std::get_if<Reachability>(&event.detail);
             reachability != nullptr && is_current) {
    connection->second.is_reachable = reachability->is_reachable;
  }
}

void RobotLeg::end_takeover(PeerId robot) {
  if (const auto entry = takeovers_.find(robot); entry != takeovers_.end()) {
    entry->second.lease.forget_lease();
    entry->second.health.clear_health();
  }
}

void RobotLeg::forward_to_robot(const ToRobotLeg& message) {
  const Payload bytes = message.batch.messages.front();
  if (const auto command = decode_message_as<Command>(bytes)) {
    forward_commands(message, command->session);
  } else if (const auto request = decode_message_as<LeaseRequest>(bytes)) {
    forward_request(message, *request);
  } else if (const Request* const granted = find_granted_request(message.operator_name)) {
    takeovers_.at(granted->robot).has_pending_gap = true;
    send_pending_gap(granted->robot);
  }
}

void RobotLeg::remove_expired_state(TimePoint now) {
  absl::erase_if(requests_, [now](const auto& entry) { return entry.second.expiry <= now; });
  for (auto& [robot, takeover] : takeovers_) {
    if (takeover.lease.expire_lease(now)) {
      takeover.health.clear_health();
    }
  }
  absl::erase_if(takeovers_, [now](const auto& entry) {
    return entry.second.lease.get_holder_name().empty() &&
           entry.second.health.get_diagnosis(now).causes.empty();
  });
}

std::string_view RobotLeg::get_lease_holder(PeerId robot) const {
  const auto entry = takeovers_.find(robot);
  return entry == takeovers_.end() ? std::string_view{} : entry->second.lease.get_holder_name();
}

TakeoverDiagnosis RobotLeg::get_diagnosis(TimePoint now, PeerId robot) const {
  const auto entry = takeovers_.find(robot);
  return entry == takeovers_.end() ? TakeoverDiagnosis{} : entry->second.health.get_diagnosis(now);
}

void RobotLeg::forward_request(const ToRobotLeg& message, LeaseRequest request) {
  const auto robot = exchange_.get_gateway().find_robot(request.name);
  if (!robot) {
    return;
  }
  const TimePoint send_time = *message.batch.options.capture_time;
  requests_[message.operator_name] = {
      message.route, request.session, *robot, send_time + kRequestTimeout,
      request.is_supervisor && request.action == LeaseAction::acquire};
  const auto connection = connections_.find(*robot);
  if (connection == connections_.end()) {
    return;
  }
  request.name = message.operator_name;
  const bool is_forwarded = exchange_.send_message(*robot, request, message.batch.options) &&
                            connection->second.is_reachable;
  if (find_granted_request(message.operator_name) != nullptr) {
    takeovers_.at(*robot).health.update_health(send_time, request.health);
    send_pending_gap(*robot);
    return;
  }
  post_to_operator_leg(message.route, GatewayAnswer{is_forwarded ? RequestProgress::forwarded
                                                                 : RequestProgress::robot_silent,
                                                    request.is_supervisor});
  if (request.health.has_duplicate) {
    find_or_create_takeover(*robot).health.record_duplicate(send_time);
  }
}

void RobotLeg::forward_commands(const ToRobotLeg& message, SessionId session) {
  // The robot checks the session only, so the gateway must check that it is this operator's. A
  // supervisor's commands follow its request without waiting for the grant.
  const auto entry = requests_.find(message.operator_name);
  const std::size_t count = message.batch.messages.size();
  if (entry == requests_.end() || entry->second.session != session ||
      !(entry->second.is_preempting || find_granted_request(message.operator_name) != nullptr)) {
    exchange_.get_counters().count_drops(ChannelDropReason::not_lease_holder, count);
    exchange_.discard_batch(message.batch);
    post_to_operator_leg(message.route, DropReport{Direction::commands, MissCause::not_lease_holder,
                                                   static_cast<std::uint32_t>(count)});
    return;
  }
  const Request& request = entry->second;
  send_pending_gap(request.robot);
  if (const auto refusal = exchange_.send_batch(request.robot, message.batch)) {
    exchange_.discard_batch(message.batch);
    report_dropped_commands(request, *refusal, count);
  }
}

void RobotLeg::report_dropped_commands(const Request& request, RefusalReason reason,
                                       std::size_t count) {
  if (const auto entry = takeovers_.find(request.robot); entry != takeovers_.end()) {
    entry->second.has_pending_gap = true;
  }
  post_to_operator_leg(request.route, DropReport{Direction::commands,
                                                 to_miss_cause(reason, MissCause::robot_link_full),
                                                 static_cast<std::uint32_t>(count)});
}

void RobotLeg::send_pending_gap(PeerId robot) {
  if (const auto entry = takeovers_.find(robot);
      entry != takeovers_.end() && entry->second.has_pending_gap) {
    entry->second.has_pending_gap = !exchange_.send_message(robot, RelayedGap{});
  }
}

const RobotLeg::Request* RobotLeg::find_holder_request(PeerId robot) const {
  const auto entry = takeovers_.find(robot);
  if (entry == takeovers_.end()) {
    return nullptr;
  }
  // A robot can name any operator, so the operator's own request must name that robot too.
  const LeaseView& lease = entry->second.lease;
  const auto request = requests_.find(lease.get_holder_name());
  const bool is_match = request != requests_.end() && request->second.robot == robot &&
                        lease.is_held_by(request->second.session);
  return is_match ? &request->second : nullptr;
}

const RobotLeg::Request* RobotLeg::find_granted_request(const std::string& operator_name) const {
  const auto request = requests_.find(operator_name);
  const bool is_granted =
      request != requests_.end() && find_holder_request(request->second.robot) == &request->second;
  return is_granted ? &request->second : nullptr;
}

void RobotLeg::post_to_operator_leg(const OperatorRoute& route, const RelayBatch& batch) {
  if (!exchange_.post_message(route.worker_index,
                              ToOperatorLeg{route, exchange_.get_worker_index(), batch})) {
    exchange_.discard_batch(batch);
  }
}

void RobotLeg::post_to_operator_leg(const OperatorRoute& route, const ControlMessage& message) {
  post_to_operator_leg(route, RelayBatch{{encode_control_message(message)}});
}

}  // namespace mpdgram::daemon
