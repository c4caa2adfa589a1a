#include "takeover/lease/lease_server.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// Covers the reconnect that follows a displacement.
constexpr Duration kDisplacementReportDuration = std::chrono::seconds{3};
/// Covers the group commits of a gateway and an operator, and their delivery reports.
constexpr Duration kShutdownTimeout = std::chrono::seconds{1};
/// A process that has not run for this long was paused.
constexpr Duration kMinPauseDuration = 2 * kTickInterval;
/// No request may follow an expiry, so this many ticks state it to the gateway.
constexpr Duration kExpiryReportDuration = 3 * kTickInterval;
constexpr Duration kStatusRepeatInterval = std::chrono::milliseconds{20};

}  // namespace

LeaseServer::LeaseServer(LeaseServerConfig config, api::InternalRobot& robot, Host& host)
    : config_(std::move(config)),
      robot_(robot),
      host_(host),
      lease_(config_.identity, config_.lease.duration),
      view_(
          host, "robot",
          [this](const LeaseChange& change) {
            host_.write_event({PeerId{}, is_connected_ ? epoch_ : Epoch{}, change},
                              change.operator_name);
          },
          [this](const EventRecord& record) { robot_.record_event(std::nullopt, record); }) {
  if (stored_grant_) {
    lease_.restore_grant(robot_.get_time(), *stored_grant_);
  }
}

void LeaseServer::handle_delivery(const Delivery& delivery) {
  const TimePoint now = robot_.get_time();
  const std::string& gateway_name = robot_.get_peer(delivery.peer)->name;
  detect_pause(now);
  apply_lease_change(now);
  if (delivery.channel != kControlChannel) {
    const bool is_exempt = std::ranges::count(config_.lease.exempt_channels, delivery.channel) > 0;
    if (is_exempt || !lease_.is_held(now)) {
      batches_.record_delivery(delivery);
      host_.write_delivery(delivery, gateway_name);
    } else {
      drop_command(now, delivery);
    }
    return;
  }
  const auto message = decode_control_message(delivery.payload);
  if (!message) {
    send_message(message.error());
    return;
  }
  if (const auto* command = std::get_if<Command>(&*message)) {
    handle_command(now, delivery, *command);
    return;
  }
  delivery.receipt.confirm();
  if (const auto* request = std::get_if<LeaseRequest>(&*message)) {
    handle_request(now, delivery, *request);
  } else if (const auto* loss = std::get_if<RelayedLoss>(&*message)) {
    robot_.report_loss(loss->epoch, loss->first_sequence, loss->count);
  } else if (std::holds_alternative<RelayedGap>(*message)) {
    gaps_.write_gap(now, delivery, gateway_name);
  }
}

void LeaseServer::handle_command(TimePoint now, const Delivery& delivery, const Command& command) {
  const bool is_admitted = lease_.admit_command(now, command);
  recorder_.handle_command(command, delivery.receipt, is_admitted);
  if (!is_admitted) {
    drop_command(now, delivery);
    return;
  }
  gaps_.handle_command(now, delivery, command.interval, lease_.take_command_loss(),
                       robot_.get_peer(delivery.peer)->name);
  Delivery unwrapped = delivery;
  unwrapped.channel = command.channel;
  unwrapped.payload = command.payload;
  unwrapped.starts_batch = command.starts_batch;
  unwrapped.ends_batch = command.ends_batch;
  if (batches_.is_interrupted(unwrapped, command.subchannel)) {
    gaps_.write_gap(now, delivery, robot_.get_peer(delivery.peer)->name);
    return;
  }
  batches_.record_delivery(unwrapped, command.subchannel);
  unwrapped.receipt.set_drop_tally(unconsumed_commands_);
  host_.write_delivery(unwrapped, get_holder_name());
}

void LeaseServer::handle_event(const Event& event) {
  host_.write_event(event, robot_.get_peer(event.peer)->name);
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    const auto relayed_count = relayed_ids_.count_members(report->first_send_id, report->count);
    if (report->outcome == Outcome::refused) {
      count_refusal(report->refusal_reason, relayed_count);
    } else if (may_be_lost(*report)) {
      drops_.count_drops(Direction::uplink, MissCause::lost, relayed_count);
    }
    pending_outcome_count_ -= report->first_token != 0 ? report->count : 0;
    if (shutdown_deadline_ != kNever) {
      continue_shutdown(robot_.get_time());
    }
    return;
  }
  const TimePoint now = robot_.get_time();
  if (const auto* gap = std::get_if<Gap>(&event.detail)) {
    gaps_.record_gap(now, event.epoch, *gap);
  } else if (std::holds_alternative<Reset>(event.detail)) {
    is_connected_ = is_connected_ && event.epoch != epoch_;
    previous_epoch_ = 0;
  }
  if (event.detail == EventDetail{Reachability{true}}) {
    handle_reconnect(now);
  } else if (std::holds_alternative<Connected>(event.detail)) {
    previous_epoch_ = std::exchange(is_connected_, true) ? epoch_ : Epoch{};
    epoch_ = event.epoch;
    handle_reconnect(now);
    apply_lease_change(now);
    is_status_due_ = true;
    if (stored_grant_ || now < displacement_expiry_) {
      send_status(now);
    }
  } else if (event.detail == EventDetail{Reset{ResetReason::superseded}} && event.epoch == epoch_) {
    // This robot has no newer connection, so another one has authenticated with its key.
    displacement_expiry_ = now + kDisplacementReportDuration;
    health_.record_duplicate(now);
  }
}

void LeaseServer::handle_tick(TimePoint now) {
  detect_pause(now);
  apply_lease_change(now);
  moves_.update_state(now, lease_.is_held(now), stored_grant_.has_value());
  batches_.expire_batches(now);
  repeat_status(now);
  continue_shutdown(now);
}

void LeaseServer::start_shutdown() {
  const TimePoint now = robot_.get_time();
  if (!lease_.is_held(now)) {
    robot_.close();
    return;
  }
  shutdown_deadline_ = now + kShutdownTimeout;
  continue_shutdown(now);
}

void LeaseServer::continue_shutdown(TimePoint now) {
  if (shutdown_deadline_ != kNever && (pending_outcome_count_ == 0 || now >= shutdown_deadline_)) {
    shutdown_deadline_ = kNever;
    robot_.abort();
  }
}

SendResult LeaseServer::send_batch(Batch batch, const SendOptions& options) {
  if (shutdown_deadline_ != kNever) {
    return tl::unexpected{Refusal{RefusalReason::not_connected}};
  }
  if (is_status_due_ && !get_holder_name().empty()) {
    repeat_status(robot_.get_time());
  }
  SendResult result = robot_.send_batch(batch, options);
  if (result) {
    pending_outcome_count_ += batch.size();
  }
  if (operator_channels_[options.channel]) {
    if (result) {
      relayed_ids_.add_batch(robot_.get_time(), *result, batch.size());
    } else {
      count_refusal(result.error().reason, batch.size());
    }
  }
  return result;
}

SendRate LeaseServer::get_send_rate() const {
  const SendRate own_rate = robot_.get_send_rate();
  return std::ranges::min(own_rate, operator_rate_.value_or(own_rate), {},
                          &SendRate::bits_per_second);
}

void LeaseServer::handle_request(TimePoint now, const Delivery& delivery,
                                 const LeaseRequest& request) {
  is_status_due_ = is_status_due_ && delivery.epoch != epoch_;
  control_options_ = make_control_options(delivery.deadline - delivery.capture_time);
  const auto age = std::chrono::ceil<Milliseconds>(now - delivery.capture_time);
  request_age_ = age - std::min(age, request.gateway_age);
  lease_.handle_request(now, delivery.capture_time, request);
  recorder_.handle_request(request, lease_.is_held_by(now, request));
  gaps_.handle_control_message(now, delivery, lease_.take_command_loss(),
                               robot_.get_peer(delivery.peer)->name);
  apply_lease_change(now);
  send_status(now);
  if (lease_.is_held_by(now, request)) {
    health_.update_health(now, request.health);
    operator_rate_ = request.operator_rate;
    operator_channels_ = make_channel_set(request.read_channels);
    moves_.handle_holder_request(now, request);
    robot_.set_relay_delay(request.operator_rtt);
    drops_.count_drops(Direction::commands, MissCause::not_consumed,
                       unconsumed_commands_.take_count());
    drops_.flush_reports([this](const DropReport& report) { return send_message(report); });
  } else if (request.health.has_duplicate) {
    health_.record_duplicate(now);
  }
  if (request.is_supervisor && lease_.is_held_by(now, request)) {
    moves_.set_preemption_pending(now, request.action == LeaseAction::acquire);
  } else if (request.is_supervisor && !lease_.is_held_by_supervisor(now)) {
    moves_.set_preemption_pending(now, request.action != LeaseAction::release);
  }
  moves_.update_state(now, lease_.is_held(now), stored_grant_.has_value());
}

void LeaseServer::drop_command(TimePoint now, const Delivery& delivery) {
  host_.count_drops(HostDropReason::not_lease_holder, 1);
  gaps_.write_gap(now, delivery, robot_.get_peer(delivery.peer)->name);
}

/// A pause keeps requests from the lease as an outage does, but causes no event.
void LeaseServer::detect_pause(TimePoint now) {
  if (now - kMinPauseDuration > std::exchange(run_time_, now)) {
    handle_reconnect(now);
  }
}

void LeaseServer::handle_reconnect(TimePoint now) {
  lease_.handle_reconnect(now);
  moves_.handle_reconnect(now);
}

void LeaseServer::apply_lease_change(TimePoint now) {
  if (auto grant = lease_.get_stored_grant(now); grant != stored_grant_) {
    if (grant && stored_grant_ && stored_grant_->is_held && !grant->is_held &&
        view_.get_holder_name().empty()) {
      // The lease expired before this process could see it.
      view_.log_end(grant->operator_name, grant->is_supervisor, LeaseEndReason::expired);
    }
    stored_grant_ = std::move(grant);
    config_.store_grant(stored_grant_);
  }
  const LeaseStatus status = lease_.get_status(now);
  if (!view_.apply_status(now, status)) {
    return;
  }
  if (!status.is_held() && status.end_reason == LeaseEndReason::expired) {
    announced_expiry_ = now + kExpiryReportDuration;
  }
  health_.clear_health();
  operator_rate_.reset();
  robot_.set_relay_delay({});
  drops_ = {};
  unconsumed_commands_ = {};
  operator_channels_.reset();
  relayed_ids_ = {};
  const TransportPolicy policy = lease_.is_held(now)
                                     ? make_lease_policy(config_.policy, config_.lease.weight)
                                     : config_.policy;
  robot_.set_profile(policy.profile);
  (void)robot_.set_weight(policy.weight);  // The settings limit both weights to valid values.
}

void LeaseServer::count_refusal(RefusalReason reason, std::uint64_t count) {
  drops_.count_drops(Direction::uplink, to_miss_cause(reason, MissCause::robot_link_full), count);
}

void LeaseServer::repeat_status(TimePoint now) {
  if (is_connected_ && (lease_.is_held(now) ? is_status_due_ : now < announced_expiry_) &&
      now >= status_time_ + kStatusRepeatInterval) {
    send_status(now);
  }
}

void LeaseServer::send_status(TimePoint now) {
  status_time_ = now;
  LeaseStatus status = lease_.get_status(now);
  if (status.is_held()) {
    announced_expiry_ = now + status.remaining_time;
  }
  status.request_age = request_age_;
  status.has_duplicate = now < displacement_expiry_;
  status.previous_epoch = previous_epoch_;
  status.uplink_lifetime = std::chrono::floor<Milliseconds>(config_.uplink_lifetime);
  status.exempt_channels = config_.lease.exempt_channels;
  status.awaits_readiness = moves_.awaits_readiness();
  send_message(status);  // The answer to the operator's next request replaces a refused status.
}

bool LeaseServer::send_message(const ControlMessage& message) {
  // A new gateway relays nothing before the status, which must therefore precede held datagrams.
  return robot_.send_at_once(encode_control_message(message), control_options_).has_value();
}

}  // namespace mpdgram::takeover
