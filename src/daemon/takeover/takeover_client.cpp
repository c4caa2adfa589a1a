#include "daemon/takeover/takeover_client.h"

#include <algorithm>

#include "api/internal_endpoint.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// The robot answers a request on every tick, so this is several consecutive losses.
constexpr Duration kSilenceTimeout = std::chrono::milliseconds{400};
/// After this silence of the robot, its standby connection shows that its gateway has failed.
constexpr Duration kFailoverSilence = std::chrono::milliseconds{130};
/// An blocking reason is logged once it has lasted longer than an ordinary acquisition or failover.
constexpr Duration kBlockingReasonLogDelay = std::chrono::seconds{1};
constexpr Duration kBlockingReasonLogInterval = std::chrono::seconds{5};

}  // namespace

TakeoverClient::TakeoverClient(TimePoint now, const OperatorServiceConfig& config,
                               SessionId session, const GatewayLinks& links, PortSet& ports)
    : config_(config),
      links_(links),
      ports_(ports),
      lease_(session, {config.robot_name, [this](const auto& change) { write_event(change); }},
             now + config.acquire_timeout),
      commands_(session, monitor_),
      reporter_(config.robot_name),
      blocking_reason_log_time_(now + kBlockingReasonLogDelay) {}

void TakeoverClient::handle_delivery(GatewayLink& link, const Delivery& delivery) {
  if (delivery.channel != kControlChannel) {
    return;
  }
  const auto message = decode_control_message(delivery.payload);
  if (!message) {
    link.send_message(message.error());
    return;
  }
  if (const auto* datagram = std::get_if<RelayedDatagram>(&*message)) {
    handle_relayed_datagram(link, delivery, *datagram);
    return;
  }
  delivery.receipt.confirm();
  if (const auto* reset = std::get_if<RelayedReset>(&*message)) {
    receiver_.handle_reset(*reset);
    write_stream_events();
  } else if (const auto* answer = std::get_if<GatewayAnswer>(&*message)) {
    link.answer = *answer;
    if (answer->progress == RequestProgress::standby &&
        link.endpoint->get_time() - kFailoverSilence > last_arrival_time_) {
      command_link_ = &link;
    }
  } else if (const auto* report = std::get_if<DropReport>(&*message)) {
    handle_drop_report(*report, link.name);
  } else if (const auto* loss = std::get_if<RelayedLoss>(&*message)) {
    link.endpoint->report_loss(loss->epoch, loss->first_sequence, loss->count);
  } else if (const auto* unsupported = std::get_if<Unsupported>(&*message)) {
    incompatibility_ = describe_unsupported(*unsupported, "gateway " + link.name);
  }
}

void TakeoverClient::handle_relayed_datagram(GatewayLink& link, Delivery delivery,
                                             const RelayedDatagram& datagram) {
  const TimePoint now = link.endpoint->get_time();
  const bool is_control = datagram.channel == kControlChannel;
  if (is_control) {
    delivery.receipt.confirm();
  }
  // A gateway relays application datagrams only from a robot that has granted this session's lease.
  if (is_control && !check_sender(now, delivery.capture_time, datagram.payload)) {
    return;
  }
  if (!receiver_.handle_datagram(datagram, delivery.capture_time)) {
    return;
  }
  robot_link_ = command_link_ = &link;
  last_arrival_time_ = now;
  write_stream_events();
  set_reachability(true);
  if (is_control) {
    handle_robot_message(now, delivery.capture_time, datagram.payload);
    return;
  }
  monitor_.count_offered(Direction::uplink, 1);
  if (ports_.has_channel(kOnlyPeer, datagram.channel)) {  // An operator may need only some.
    delivery.epoch = receiver_.get_stream_epoch();
    delivery.sequence = datagram.sequence;
    delivery.channel = datagram.channel;
    delivery.priority = datagram.priority;
    delivery.payload = datagram.payload;
    ports_.write_delivery(std::move(delivery), config_.robot_name);
  }
}

bool TakeoverClient::check_sender(TimePoint now, TimePoint send_time, Payload message) {
  if (const auto status = decode_message_as<LeaseStatus>(message)) {
    if (selector_.record_status(now, send_time, *status)) {
      receiver_.handle_robot_restart(now);
    }
    return status->identity.instance == selector_.get_selected_instance();
  }
  if (const auto unsupported = decode_message_as<Unsupported>(message)) {
    incompatibility_ = describe_unsupported(*unsupported, "the robot");
    return false;
  }
  return true;
}

void TakeoverClient::handle_robot_message(TimePoint now, TimePoint send_time, Payload message) {
  if (const auto status = decode_message_as<LeaseStatus>(message)) {
    lease_.handle_status(send_time, *status);
    monitor_.record_status(*status, now - send_time, lease_.is_holder());
    if (lease_.is_waiting() && check_route(now).empty() && lease_.start_acquiring()) {
      send_requests();
    }
  } else if (const auto report = decode_message_as<DropReport>(message)) {
    // These misses are in neither the sequence numbers nor the count of a status.
    monitor_.count_missed(report->direction, report->count);
    monitor_.count_offered(report->direction,
                           report->direction == Direction::uplink ? report->count : 0);
    handle_drop_report(*report, config_.robot_name);
  }
}

void TakeoverClient::handle_drop_report(const DropReport& report, std::string_view reporter_name) {
  monitor_.attribute_misses(report);
  ports_.get_counters(kOnlyPeer).count_drops(ChannelDropReason::relay_refused, report.count);
  if (monitor_.get_health().get_direction(report.direction).miss_percent == 0) {
    log_message(LogLevel::warning, "{}: dropped {}", reporter_name,
                describe_drops(report.direction, report.cause, report.count,
                               monitor_.get_health().base_age));
  }
}

void TakeoverClient::handle_event(GatewayLink& link, const Event& event) {
  link.state.handle_event(event, link.name);
  if (std::holds_alternative<Connected>(event.detail)) {
    link.answer.reset();
    send_request(link);
  } else if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    for (const OutcomeReport& command_report : commands_.translate_outcome(link, *report)) {
      write_event(command_report);
    }
  } else if (const auto* hint = std::get_if<LossHint>(&event.detail)) {
    link.command_ids.visit_datagrams(kOnlyPeer, *hint, [&](std::uint64_t index, SendId send_id) {
      write_event(LossHint{send_id, 1, hint->first_sequence + index});
    });
  } else if (&link != robot_link_) {
    return;
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    receiver_.end_connection(reset->reason);
    write_stream_events();
  } else if (std::holds_alternative<Writable>(event.detail)) {
    write_event(event.detail);
  }
}

void TakeoverClient::handle_tick(TimePoint now) {
  const std::string blocking_reason = describe_blocking_reason(now);
  lease_.handle_tick(now, blocking_reason);
  if (selector_.is_replaced()) {
    lease_.fail_takeover(
        fmt::format("the takeover has ended, because another robot answers as {}: its host has "
                    "rebooted, or its "
                    "key was copied or reassigned in the robots file",
                    config_.robot_name));
  }
  if (blocking_reason.empty() || lease_.is_finished()) {
    blocking_reason_log_time_ = now + kBlockingReasonLogDelay;
  } else if (now >= blocking_reason_log_time_) {
    log_message(LogLevel::warning, "{}: waiting: {}", config_.robot_name, blocking_reason);
    blocking_reason_log_time_ = now + kBlockingReasonLogInterval;
  }
  if (now - kSilenceTimeout > last_arrival_time_) {
    set_reachability(false);
  }
  monitor_.start_interval();
  TakeoverHealth health = monitor_.get_health();
  health.has_duplicate = selector_.has_duplicate(now);
  reporter_.update_health(now, health);
  send_requests();
}

SendResult TakeoverClient::send_commands(Batch batch, const SendOptions& options) {
  // A supervisor's commands follow its request at once, so the robot is never without commands.
  const bool is_preempting =
      lease_.is_preemption_pending() && robot_link_->answer && robot_link_->answer->is_supervisor;
  if (lease_.is_holder() || is_preempting) {
    return commands_.send_commands(*command_link_, batch, options);
  }
  (void)ports_.reject_without_lease(kOnlyPeer, batch);
  return commands_.refuse_commands(batch, RefusalReason::not_lease_holder);
}

void TakeoverClient::release_lease(TimePoint now) {
  lease_.release_lease(now);
  send_requests();
}

TakeoverDiagnosis TakeoverClient::get_diagnosis(TimePoint now) const {
  TakeoverDiagnosis diagnosis = reporter_.get_diagnosis(now);
  if (const std::string blocking_reason = describe_blocking_reason(now); !blocking_reason.empty()) {
    diagnosis.causes.push_back(
        fmt::format("no control of {}: {}", config_.robot_name, blocking_reason));
    diagnosis.is_down = true;
  }
  return diagnosis;
}

void TakeoverClient::write_stream_events() {
  for (const Event& event : receiver_.take_events()) {
    if (const auto* gap = std::get_if<Gap>(&event.detail)) {
      // Without the lease only statuses are relayed, so the other sequence numbers are no losses.
      if (!lease_.is_holder()) {
        continue;
      }
      monitor_.count_offered(Direction::uplink, gap->count);
      monitor_.count_missed(Direction::uplink, gap->count);
    } else if (std::holds_alternative<Reset>(event.detail)) {
      monitor_.record_reset();
    }
    ports_.handle_event(event, config_.robot_name);
  }
}

void TakeoverClient::write_event(const EventDetail& detail) {
  ports_.handle_event({kOnlyPeer, receiver_.get_stream_epoch(), detail}, config_.robot_name);
}

void TakeoverClient::set_reachability(bool is_reachable) {
  if (std::exchange(is_robot_reachable_, is_reachable) != is_reachable) {
    write_event(Reachability{is_reachable});
  }
}

void TakeoverClient::send_request(const GatewayLink& link) const {
  if (auto request = lease_.get_request()) {
    request->instance = selector_.get_selected_instance().value_or(InstanceId{});
    request->command_count = commands_.get_command_count();
    request->health = reporter_.get_health();
    link.send_message(*request);
  }
}

void TakeoverClient::send_requests() const {
  for (const auto& [token, link] : links_) {
    send_request(link);
  }
}

std::string TakeoverClient::check_route(TimePoint now) const {
  if (selector_.has_duplicate(now)) {
    return "two running robots use its key or name; give each robot its own key";
  }
  if (robot_link_ == nullptr) {
    return incompatibility_.empty() ? links_.describe_silence() : incompatibility_;
  }
  const auto base_age = monitor_.get_health().base_age;
  const bool is_too_distant =
      !config_.channels.empty() && std::ranges::all_of(config_.channels, [&](const auto& channel) {
        return channel.send_options.lifetime < base_age;
      });
  return is_too_distant ? describe_distance(base_age) : "";
}

std::string TakeoverClient::describe_blocking_reason(TimePoint now) const {
  if (lease_.is_waiting()) {
    if (std::string blocking_reason = check_route(now); !blocking_reason.empty()) {
      return blocking_reason;
    }
  }
  if (!is_robot_reachable_) {
    return "it has stopped answering";
  }
  if (lease_.is_holder()) {
    return {};
  }
  return lease_.get_holder_name().empty()
             ? "it has not granted the lease"
             : fmt::format("operator {} holds its lease", lease_.get_holder_name());
}

}  // namespace mpdgram::daemon
