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
/// An observed channel keeps its headers for one to two times this after the latest request.
constexpr Duration kObservationTimeout = std::chrono::seconds{5};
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
  if (stored_lease_) {
    lease_.restore_lease(robot_.get_time(), *stored_lease_);
    commands_.inherit_lease(*stored_lease_);
  }
}

void LeaseServer::handle_delivery(const Delivery& delivery) {
  const TimePoint now = robot_.get_time();
  const std::string& gateway_name = robot_.get_peer(delivery.peer)->name;
  detect_pause(now);
  apply_lease_change(now);
  arrived_end_ = delivery.epoch == epoch_ ? delivery.sequence + 1 : arrived_end_;
  if (delivery.channel != kControlChannel) {
    const bool is_exempt = std::ranges::count(config_.lease.exempt_channels, delivery.channel) > 0;
    if (is_exempt || !lease_.is_held(now)) {
      writer_.write_gateway_datagram(now, delivery, gateway_name);
    } else {
      drop_command(delivery);
    }
    return;
  }
  const auto message = decode_control_message(delivery.payload);
  if (!message) {
    send_message(message.error());
    return;
  }
  if (const auto* command = std::get_if<Command>(&*message)) {
    if (!writer_.hold_command(now, delivery)) {
      handle_command(now, delivery, *command);
    }
    return;
  }
  delivery.receipt.confirm();
  if (const auto* request = std::get_if<LeaseRequest>(&*message)) {
    handle_request(now, delivery, *request);
  } else if (const auto* loss = std::get_if<RelayedLoss>(&*message)) {
    robot_.report_loss(loss->epoch, loss->first_sequence, loss->count);
  }
}

void LeaseServer::resume_command(const Delivery& delivery) {
  handle_command(robot_.get_time(), delivery,
                 std::get<Command>(decode_control_message(delivery.payload).value_or(Command{})));
}

void LeaseServer::handle_command(TimePoint now, const Delivery& delivery, const Command& command) {
  const bool is_admitted = lease_.admit_command(now, command);
  recorder_.handle_command(command, delivery.receipt, is_admitted);
  // A gateway forwards only a supervisor's commands before it knows of their lease.
  if (is_admitted && !lease_.is_held_by_supervisor(now)) {
    exclusive_starts_.try_emplace(delivery.epoch, delivery.sequence);
  }
  commands_.insert_command(now, command, delivery, is_admitted);
}

/// The lease may have ended while the command has waited.
void LeaseServer::write_command(LeaseId lease_id, const Delivery& delivery) {
  if (!lease_.admit_command(robot_.get_time(), {lease_id})) {
    drop_command(delivery);
    return;
  }
  delivery.receipt.set_drop_tally(unconsumed_commands_);
  writer_.write_command(delivery, get_holder_name());
}

void LeaseServer::handle_timeout(TimePoint now) {
  writer_.handle_timeout(now);
  StreamReceiver& stream = commands_.get_stream();
  if (stream.get_next_timeout() != kNever && robot_.has_old_downlink_ended()) {
    stream.abandon_other_routes(now);
  }
  stream.handle_timeout(now);
}

bool LeaseServer::can_have_gateway_datagram(TimePoint now, Epoch epoch, const Gap& gap) const {
  const auto start = exclusive_starts_.find(epoch);
  return !lease_.is_held(now) || !config_.lease.exempt_channels.empty() ||
         start == exclusive_starts_.end() ||
         gap.first_sequence < start->second.value_or(UINT64_MAX);
}

void LeaseServer::handle_event(const Event& event) {
  const TimePoint now = robot_.get_time();
  const std::string& gateway_name = robot_.get_peer(event.peer)->name;
  if (const auto* gap = std::get_if<Gap>(&event.detail)) {
    // The ledger has the gaps of the commands, and a lost control message is none.
    if (can_have_gateway_datagram(now, event.epoch, *gap)) {
      writer_.write_gap(event.epoch, *gap, gateway_name);
    }
    return;
  }
  if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    handle_reset(now, event.epoch, *reset);
  }
  host_.write_event(event, gateway_name);
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    pending_outcome_count_ -= report->first_token != 0 ? report->count : 0;
    continue_shutdown(now);
  } else if (event.detail == EventDetail{Reachability{true}}) {
    lease_.handle_reconnect(now);
  } else if (std::holds_alternative<Connected>(event.detail)) {
    handle_connected(now, event);
  }
}

void LeaseServer::handle_connected(TimePoint now, const Event& event) {
  writer_.start_connection(event.peer, event.epoch);
  writer_.handle_timeout(now);
  epoch_ = event.epoch;
  arrived_end_ = 0;
  if (!std::exchange(is_connected_, true)) {
    first_epoch_ = epoch_;
    uplink_.abandon_other_routes(get_route());
  }
  lease_.handle_reconnect(now);
  apply_lease_change(now);
  is_status_due_ = true;
  if (stored_lease_ || has_subscribers() || now < displacement_expiry_) {
    send_status(now);
  }
}

void LeaseServer::handle_reset(TimePoint now, Epoch epoch, const Reset& reset) {
  // No datagram may follow its connection's Reset, and none need wait for that connection.
  writer_.handle_timeout(now);
  commands_.get_stream().flush_datagrams(now);
  writer_.end_connection(epoch);
  exclusive_starts_.erase(epoch);
  is_connected_ = is_connected_ && epoch != epoch_;
  if (!reset.is_planned_move) {
    uplink_.abandon_other_routes(is_connected_ ? get_route() : RouteId{});
  }
  if (reset == Reset{ResetReason::superseded} && epoch == epoch_) {
    // This robot has no newer connection, so another one has authenticated with its key.
    displacement_expiry_ = now + kDisplacementReportDuration;
    health_.record_duplicate(now);
  }
}

void LeaseServer::handle_tick(TimePoint now) {
  detect_pause(now);
  apply_lease_change(now);
  moves_.update_state(now);
  commands_.handle_tick(now);
  if (now >= observation_expiry_) {
    observation_expiry_ = now + kObservationTimeout;
    observed_channels_ = std::exchange(next_observed_channels_, {});
  }
  handle_timeout(now);
  if (auto link_quality = links_.poll_report(robot_, epoch_)) {
    send_status(now, std::move(link_quality));
  }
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

SendResult LeaseServer::send_batch(Batch batch, SendOptions options) {
  if (shutdown_deadline_ != kNever) {
    return tl::unexpected{Refusal{RefusalReason::not_connected}};
  }
  if (is_status_due_ && has_subscribers()) {
    repeat_status(robot_.get_time());
  }
  const bool is_read_by_holder = uplink_.is_read_by_holder(options.channel);
  const bool is_relayed =
      (is_read_by_holder || observed_channels_[options.channel]) && !is_too_large(batch);
  if (is_relayed) {
    options.subchannel %= kSubchannelCount;
    options.has_relay_header = true;
    stream_batch_.clear();
    for (const StreamHeader& header :
         uplink_.make_headers(robot_.get_time(), get_route(), options, batch.size())) {
      append_stream_datagram(header, batch[stream_batch_.get_payloads().size()], stream_batch_);
    }
  }
  SendResult result = robot_.send_batch(is_relayed ? stream_batch_.get_payloads() : batch, options);
  if (result) {
    // A datagram without a header also has an index, so that a subscriber gets a gap for it.
    uplink_.record_batch(robot_.get_time(), get_route(), options, batch.size());
    pending_outcome_count_ += batch.size();
  }
  if (is_read_by_holder && result) {
    moves_.record_batch(robot_.get_time(), stream_batch_, options,
                        operator_rate_.value_or(SendRate{}));
  } else if (is_read_by_holder) {  // A later refusal is in a gap instead.
    drops_.count_drops(Direction::uplink,
                       to_miss_cause(result.error().reason, MissCause::robot_link_full),
                       batch.size());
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
  links_.handle_request(now);
  control_options_ = make_control_options(delivery.deadline - delivery.capture_time);
  const auto age = std::chrono::ceil<Milliseconds>(now - delivery.capture_time);
  request_age_ = age - std::min(age, request.gateway_age);
  commands_.handle_request(now, request);
  lease_.handle_request(now, delivery.capture_time, request,
                        commands_.get_stream().get_settled_count());
  recorder_.handle_request(request, lease_.is_held_by(now, request));
  apply_lease_change(now);
  next_observed_channels_ |= make_channel_set(request.observed_channels);
  observed_channels_ |= next_observed_channels_;
  if (lease_.is_held_by(now, request)) {
    uplink_.set_holder_channels(make_channel_set(request.read_channels));
    // A gateway forwards a renewal only once it knows of the lease.
    if (request.has_application_datagrams) {
      exclusive_starts_[delivery.epoch].reset();
    } else if (request.action != LeaseAction::acquire && !exclusive_starts_[delivery.epoch]) {
      exclusive_starts_[delivery.epoch] = delivery.sequence;
    }
  }
  send_status(now, std::nullopt, commands_.confirm_closure(now, request));
  if (lease_.is_held_by(now, request)) {
    health_.update_health(now, request.health);
    operator_rate_ = request.operator_rate;
    robot_.set_relay_delay(request.operator_rtt);
    drops_.count_drops(Direction::commands, MissCause::not_consumed,
                       unconsumed_commands_.take_count());
    drops_.flush_reports([this](const DropReport& report) { return send_message(report); });
  } else if (request.health.has_duplicate) {
    health_.record_duplicate(now);
  }
  moves_.handle_request(now, request);
}

void LeaseServer::drop_command(const Delivery& delivery) {
  host_.count_drops(HostDropReason::not_lease_holder, 1);
  writer_.write_gap(delivery.epoch, {delivery.sequence, 1}, robot_.get_peer(delivery.peer)->name);
}

/// A pause keeps requests from the lease as an outage does, but causes no event.
void LeaseServer::detect_pause(TimePoint now) {
  if (now - kMinPauseDuration > std::exchange(run_time_, now)) {
    lease_.handle_reconnect(now);
  }
}

void LeaseServer::apply_lease_change(TimePoint now) {
  if (auto stored = lease_.get_stored_lease(now); stored != stored_lease_) {
    if (stored && stored_lease_ && stored_lease_->is_held && !stored->is_held &&
        view_.get_holder_name().empty()) {
      // The lease expired before this process could see it.
      view_.log_change(stored->operator_name, stored->is_supervisor, LeaseEndReason::expired);
    }
    if (!stored || !stored_lease_ || stored->lease_id != stored_lease_->lease_id) {
      commands_.change_lease(now, stored, lease_.get_status(now).term);
    }
    stored_lease_ = std::move(stored);
    config_.store_lease(stored_lease_);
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
  uplink_.set_holder_channels(std::nullopt);
  if (!status.is_held()) {
    exclusive_starts_.clear();
  }
  const TransportPolicy policy = lease_.is_held(now)
                                     ? make_lease_policy(config_.policy, config_.lease.weight)
                                     : config_.policy;
  robot_.set_profile(policy.profile);
  (void)robot_.set_weight(policy.weight);  // The settings limit both weights to valid values.
}

std::uint32_t LeaseServer::get_sequence_excess() const {
  const auto [epoch, end] = writer_.get_renumbered_end();
  return epoch == epoch_ && end > arrived_end_
             ? static_cast<std::uint32_t>(std::min<std::uint64_t>(end - arrived_end_, UINT32_MAX))
             : 0;
}

void LeaseServer::repeat_status(TimePoint now) {
  const bool is_due =
      (is_status_due_ && has_subscribers()) ||
      (!lease_.is_held(now) && (now < announced_expiry_ || get_sequence_excess() > 0));
  if (is_connected_ && is_due && now >= status_time_ + kStatusRepeatInterval) {
    send_status(now);
  }
}

void LeaseServer::send_status(TimePoint now, std::optional<LinkQuality> link_quality,
                              std::uint64_t closed_lease_digest) {
  status_time_ = now;
  LeaseStatus status = lease_.get_status(now);
  if (status.is_held()) {
    announced_expiry_ = now + status.remaining_time;
  }
  status.missed_command_count = stored_lease_ ? commands_.get_stream().get_gap_count() : 0;
  status.lease_progress = commands_.collect_progress(now);
  status.closed_lease_digest = closed_lease_digest;
  status.request_age = request_age_;
  status.link_quality = std::move(link_quality);
  status.has_duplicate = now < displacement_expiry_;
  status.first_epoch = first_epoch_;
  status.uplink_lifetime = std::chrono::floor<Milliseconds>(config_.uplink_lifetime);
  status.exempt_channels = config_.lease.exempt_channels;
  // During a lease, only the datagrams of an exempt channel need the connection's numbers.
  if (!status.is_held() || !config_.lease.exempt_channels.empty()) {
    status.sequence_excess = get_sequence_excess();
  }
  status.observed_channels = list_channels(observed_channels_);
  status.progress = uplink_.collect_progress(now);
  send_message(status);  // The answer to the operator's next request replaces a refused status.
}

bool LeaseServer::send_message(const ControlMessage& message) {
  // A new gateway relays nothing before the status, which must therefore precede held datagrams.
  return robot_.send_at_once(encode_control_message(message), control_options_).has_value();
}

}  // namespace mpdgram::takeover
