#include "takeover/relay/robot_leg.h"

namespace mpdgram::takeover {
namespace {

/// How long a gateway keeps an operator's request that is not repeated.
constexpr Duration kRequestTimeout = std::chrono::seconds{3};
/// An operator whose requests stop for this long is no longer announced to a standby.
constexpr Duration kPresenceTimeout = 5 * kTickInterval;
constexpr Duration kAnnouncementInterval = std::chrono::milliseconds{5};
/// For each direction, while the robot's status is awaited. It is counted in full packets.
constexpr std::size_t kMaxWaitingBytes = kMaxBatchBytes;
/// A robot repeats its status on every tick while it gets no request on its new connection.
constexpr Duration kArrivalTimeout = 5 * kTickInterval;
/// For all operators together, because each status answers all of them.
constexpr RateLimit kQueryLimit{.events_per_second = 20, .burst_size = 10};
/// Each change causes log records and events, and only a faulty robot reports more.
constexpr RateLimit kLeaseChangeLimit{.events_per_second = 5, .burst_size = 30};
/// A RelayedGap for each refused command would fill the link. The robot derives the other gaps.
constexpr RateLimit kGapLimit{.events_per_second = 10, .burst_size = 4};
/// A leased robot's first status leaves together with the notice that activates its connection.
constexpr Duration kFirstStatusDelay = std::chrono::milliseconds{25};

}  // namespace

RobotLeg::RobotLeg(PeerId peer, RobotConnection& connection, api::InternalGateway& gateway,
                   Forwarder& forwarder, Host& host)
    : peer_(peer),
      gateway_(gateway),
      forwarder_(forwarder),
      host_(host),
      connection_(connection),
      lease_(
          host, gateway.get_peer(peer)->name,
          [this](const LeaseChange& change) {
            health_.clear_health();
            host_.write_event({peer_, connection_.epoch, change}, lease_.get_robot_name());
          },
          [this](const EventRecord& record) { gateway_.record_event(peer_, record); }),
      health_(host, lease_.get_robot_name()) {}

bool RobotLeg::handle_datagram(const Delivery& delivery) {
  const Request* const request = find_holder_request();
  connection_.next_sequence = std::max(connection_.next_sequence, delivery.sequence + 1);
  if (request == nullptr) {
    return hold_early_datagram(delivery);
  }
  if (!request->read_channels[delivery.channel]) {
    ++connection_.skipped_count;
    return false;
  }
  uplink_.add_datagram(gateway_.get_time(), delivery, request->operator_rate);
  return true;
}

bool RobotLeg::hold_early_datagram(const Delivery& delivery) {
  if (early_datagrams_.get_total_size() >= kMaxWaitingBytes ||
      std::ranges::none_of(requests_,
                           [this](const auto& entry) { return awaits_status(entry.second); })) {
    return false;
  }
  EarlyDatagram early{delivery, {delivery.payload.begin(), delivery.payload.end()}};
  early.delivery.payload = {};
  early_datagrams_.push_back(
      {.value = std::move(early), .size = std::max(delivery.payload.size(), kMaxPayloadSize)});
  return get_read_channels()[delivery.channel];
}

void RobotLeg::handle_control_message(const Delivery& delivery, const ControlMessage& message) {
  connection_.next_sequence = std::max(connection_.next_sequence, delivery.sequence + 1);
  const auto* const status = std::get_if<LeaseStatus>(&message);
  if (status != nullptr && !apply_status(delivery.capture_time, *status)) {
    return;
  }
  uplink_.flush_stream(gateway_.get_time());
  const Request* const holder_request = find_holder_request();
  const SendOptions options =
      delivery.get_relay_options(kControlChannel, kControlSendOptions.priority);
  for (const auto& [operator_name, request] : requests_) {
    ControlMessage answer = message;
    if (auto* const own_status = std::get_if<LeaseStatus>(&answer)) {
      own_status->request_age += request.gateway_age;
      own_status->has_duplicate |= gateway_.has_duplicate(peer_);
      own_status->reader_version = request.reader_version;
      if (request.session != status->session || operator_name != status->operator_name) {
        own_status->session = {};
      }
    } else if (&request != holder_request && !std::holds_alternative<Unsupported>(message)) {
      continue;
    }
    forwarder_.post_to_operator(
        request.route,
        {{uplink_.wrap_datagram(delivery, encode_control_message(answer))}, options});
  }
}

void RobotLeg::handle_event(const Event& event) {
  uplink_.handle_event(event);
  const bool is_current = event.epoch == connection_.epoch;
  const auto* const reset = std::get_if<Reset>(&event.detail);
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    if (const Request* const request = find_holder_request(); request != nullptr &&
                                                              report->outcome == Outcome::refused &&
                                                              is_relay_token(report->first_token)) {
      report_refusal(request->route, report->refusal_reason, report->count);
    }
  } else if (const auto* gap = std::get_if<Gap>(&event.detail); gap != nullptr && is_current) {
    connection_.next_sequence =
        std::max(connection_.next_sequence, gap->first_sequence + gap->count);
  } else if (reset != nullptr) {
    post_reset(event.epoch, *reset);
  }
  if (is_current ? reset == nullptr : !std::holds_alternative<Connected>(event.detail)) {
    return;
  }
  flush_uplink();
  lease_.forget_lease();
  connection_time_ = gateway_.get_time();
  proof_.reset();
  early_datagrams_ = {};
  has_left_ = false;
  barrier_answer_.reset();
  downlink_source_ = DownlinkSource::applications;
}

void RobotLeg::flush_uplink() {
  uplink_.flush_stream(kNever);
  uplink_.flush_overdue_batches(kNever);
}

void RobotLeg::post_reset(Epoch epoch, const Reset& reset) {
  flush_uplink();
  connection_.last_reset =
      epoch == connection_.epoch
          ? RelayedReset{epoch, reset, connection_.next_sequence, connection_.skipped_count}
          : RelayedReset{epoch, {reset.reason}};
  for (const auto& [operator_name, request] : requests_) {
    forwarder_.post_to_operator(request.route, connection_.last_reset);
  }
}

void RobotLeg::handle_message(const OperatorRequest& message) {
  const LeaseRequest& request = message.request;
  const TimePoint send_time = *message.options.capture_time;
  Request& stored_request =
      requests_[message.operator_name] = {message.route,
                                          request.session,
                                          request.action,
                                          request.is_supervisor,
                                          request.is_command_route,
                                          make_channel_set(request.read_channels),
                                          send_time + kRequestTimeout,
                                          request.instance,
                                          request.operator_rate,
                                          request.gateway_age,
                                          request.state.reader_version,
                                          request.operator_rtt,
                                          request.state.is_searching,
                                          request.state.has_exempt_channels,
                                          gateway_.get_time()};
  if (request.is_supervisor && request.action == LeaseAction::acquire) {
    stored_request.preemption = message;
  }
  announce_operator();
  if (request.state.robot_epoch != 0 && request.state.robot_epoch == connection_.last_reset.epoch) {
    forwarder_.post_to_operator(message.route, connection_.last_reset);
  }
  if (connection_.epoch == 0) {
    return;
  }
  apply_holder_request();
  if (is_premature(stored_request)) {
    return;
  }
  const bool is_forwarded = forward_request(message, stored_request) && connection_.is_reachable;
  if (&stored_request == find_holder_request()) {
    health_.update_health(send_time, request.health);
    uplink_.set_congested(message.is_congested);
    if (request.is_barrier) {
      barrier_answer_ = {request.command_count};
    }
    send_pending_gap();
    return;
  }
  const auto progress = is_forwarded ? RequestProgress::forwarded : RequestProgress::robot_silent;
  forwarder_.post_to_operator(message.route, GatewayAnswer{progress, request.is_supervisor});
  if (request.health.has_duplicate) {
    health_.record_duplicate(send_time);
  }
}

bool RobotLeg::forward_request(const OperatorRequest& message, const Request& stored_request) {
  LeaseRequest request = message.request;
  if (!may_change_lease(stored_request)) {
    if (!query_limiter_.take_token(gateway_.get_time(), kQueryLimit)) {
      return true;
    }
    request.action = LeaseAction::query;
    request.session = {};
    request.instance = {};
    request.read_channels.clear();
  }
  request.name = message.operator_name;
  return forwarder_.send_message(peer_, request, message.options);
}

void RobotLeg::repeat_preemption(Request& request, const SendOptions& options) {
  if (request.preemption && &request != find_holder_request() &&
      gateway_.has_queued_datagrams(peer_) &&
      request.ordered_subchannels.insert(options.subchannel).second) {
    request.preemption->options.subchannel = options.subchannel;
    request.preemption->options.priority = options.priority;
    (void)forward_request(*request.preemption, request);
  }
}

void RobotLeg::handle_message(const CommandBatch& message) {
  const RelayBatch& batch = message.batch;
  const Request* const request = find_request(message.operator_name);
  std::optional refusal = RefusalReason::not_connected;
  if (request != nullptr && awaits_status(*request)) {
    if ((connection_.epoch != 0 || is_moving_here()) &&
        waiting_commands_.get_total_size() < kMaxWaitingBytes &&
        gateway_.get_time() < *batch.options.capture_time + batch.options.lifetime) {
      waiting_commands_.push_back(
          {.value = message, .size = std::max(batch.count_bytes(), kMaxPayloadSize)});
      return;
    }
  } else if (request != nullptr && may_command(*request)) {
    send_pending_gap();
    repeat_preemption(requests_.at(message.operator_name), batch.options);
    refusal = forwarder_.send_batch(peer_, batch.messages, batch.options);
  } else {
    host_.count_drops(HostDropReason::not_lease_holder, batch.messages.size());
    forwarder_.discard_batch(batch);
    post_drops(message.route, MissCause::not_lease_holder, batch.messages.size());
    return;
  }
  if (refusal) {
    forwarder_.discard_batch(batch);
    report_refusal(message.route, *refusal, batch.messages.size());
  }
}

void RobotLeg::handle_message(const CommandGap& message) {
  if (message.operator_name == get_holder_name() && find_holder_request() != nullptr) {
    has_pending_gap_ = true;
    send_pending_gap();
  }
}

void RobotLeg::send_notices() {
  announce_standby();
  if (!has_left_ && gateway_.has_left(peer_)) {
    has_left_ = true;
    post_reset(connection_.epoch, {ResetReason::drained, true});
  }
  if (const Request* const request = find_holder_request();
      request != nullptr && barrier_answer_ && !gateway_.has_queued_datagrams(peer_)) {
    forwarder_.post_to_operator(request->route, *std::exchange(barrier_answer_, std::nullopt));
  }
}

void RobotLeg::apply_holder_request() {
  DownlinkSource source = DownlinkSource::applications;
  if (const Request* const request = find_holder_request()) {
    source = request->is_command_route ? DownlinkSource::relay : DownlinkSource::relay_finished;
    gateway_.set_application_channels(peer_, host_.get_read_channels(peer_));
  }
  if (std::exchange(downlink_source_, source) != source) {
    gateway_.set_downlink_source(peer_, source);
  }
  gateway_.set_read_channels(peer_, host_.get_read_channels(peer_) | get_read_channels());
}

void RobotLeg::announce_standby() {
  if (!is_moving_here()) {
    return;
  }
  const TimePoint now = gateway_.get_time();
  if (now < announcement_time_) {
    return;
  }
  announcement_time_ = now + kAnnouncementInterval;
  for (const auto& [operator_name, request] : requests_) {
    if (request.action == LeaseAction::renew) {
      forwarder_.post_to_operator(request.route,
                                  GatewayAnswer{RequestProgress::standby, request.is_supervisor});
    }
  }
}

void RobotLeg::announce_operator() {
  OperatorPresence presence = OperatorPresence::absent;
  Duration rtt{};
  for (const auto& [operator_name, request] : requests_) {
    if (request.action == LeaseAction::renew &&
        gateway_.get_time() < request.arrival_time + kPresenceTimeout) {
      presence = std::max(
          presence, request.is_searching ? OperatorPresence::searching : OperatorPresence::present);
      rtt = std::max<Duration>(rtt, request.operator_rtt);
    }
  }
  gateway_.announce_operator(peer_, presence, rtt);
}

void RobotLeg::remove_expired_state(TimePoint now) {
  std::erase_if(requests_, [now](const auto& entry) { return entry.second.expiry <= now; });
  announce_operator();
  if (!has_left_) {  // Otherwise the statuses take the new gateway, and commands still this one.
    lease_.expire_lease(now, connection_.is_reachable);
  }
  while (!early_datagrams_.empty() && early_datagrams_[0].value.delivery.deadline <= now) {
    early_datagrams_.extract(0);
  }
  uplink_.flush_overdue_batches(now);
  apply_holder_request();
  retry_waiting_commands();
}

bool RobotLeg::is_idle(TimePoint now) const {
  return requests_.empty() && waiting_commands_.empty() && get_holder_name().empty() &&
         !lease_.awaits_end() && health_.get_diagnosis(now).causes.empty();
}

ChannelSet RobotLeg::get_read_channels() const {
  ChannelSet channels;
  for (const auto& [operator_name, request] : requests_) {
    // Before the status too, so that a move does not pause a camera.
    if (may_command(request) || awaits_status(request)) {
      channels |= request.read_channels;
    }
  }
  return channels;
}

const RobotLeg::Request* RobotLeg::find_request(const std::string& operator_name) const {
  const auto entry = requests_.find(operator_name);
  return entry == requests_.end() ? nullptr : &entry->second;
}

const RobotLeg::Request* RobotLeg::find_holder_request() const {
  const Request* const request = find_request(get_holder_name());
  return request != nullptr && lease_.is_held_by(request->session) ? request : nullptr;
}

/// The robot checks each command's session, which no other operator is told. So commands need not
/// wait for the status that confirms a supervisor's grant.
bool RobotLeg::may_command(const Request& request) const {
  return &request == find_holder_request() || (request.action == LeaseAction::acquire &&
                                               request.is_supervisor && may_change_lease(request));
}

bool RobotLeg::may_change_lease(const Request& request) const {
  if (!proof_ || request.action == LeaseAction::query) {
    return false;
  }
  const bool is_available =
      get_holder_name().empty() || (request.is_supervisor && !lease_.is_held_by_supervisor());
  return request.session == proof_->session ||
         (request.action != LeaseAction::renew && request.instance == proof_->instance &&
          is_available);
}

const RobotLeg::Request* RobotLeg::find_arriving_request() const {
  const TimePoint now = gateway_.get_time();
  if (proof_ || connection_.epoch == 0 || now >= connection_time_ + kArrivalTimeout ||
      !gateway_.may_have_previous_downlink(peer_)) {
    return nullptr;
  }
  for (const auto& [operator_name, request] : requests_) {
    if (request.action == LeaseAction::renew && !request.is_command_route &&
        !request.is_searching && now < request.arrival_time + kPresenceTimeout) {
      return &request;
    }
  }
  return nullptr;
}

bool RobotLeg::is_channel_open(ChannelId channel) const {
  if (!get_holder_name().empty()) {
    return exempt_channels_[channel];
  }
  // The robot would discard the datagram, but first end its previous downlink for it. A robot with
  // exempt channels moves only when that is harmless.
  const Request* const request = find_arriving_request();
  return request == nullptr || request->has_exempt_channels;
}

/// In a planned move, the robot ends its previous downlink before a datagram from here expires. The
/// previous gateway forwards the requests for as long as it has the commands.
bool RobotLeg::is_premature(const Request& request) const {
  if (!proof_) {
    return find_arriving_request() != nullptr ||
           (request.action == LeaseAction::renew && !request.is_command_route &&
            gateway_.get_time() < connection_time_ + kFirstStatusDelay);
  }
  const Request* const holder_request = find_holder_request();
  const bool is_preempting = request.is_supervisor && request.action == LeaseAction::acquire;
  return gateway_.get_time() < arrival_end_time_ && holder_request != nullptr &&
         !holder_request->is_command_route && holder_request->action >= LeaseAction::release &&
         !is_preempting;
}

bool RobotLeg::apply_status(TimePoint send_time, const LeaseStatus& status) {
  const TimePoint now = gateway_.get_time();
  if (status.is_held() && lease_.is_change(status) &&
      !connection_.lease_change_limiter.take_token(now, kLeaseChangeLimit)) {
    return false;
  }
  proof_ = {status.identity.instance, status.session};
  arrival_end_time_ = status.previous_epoch != 0 ? now + kArrivalTimeout : TimePoint::min();
  if (status.previous_epoch != 0) {
    forwarder_.set_arrival_end_time(peer_, arrival_end_time_);
  }
  exempt_channels_ = make_channel_set(status.exempt_channels);
  lease_.apply_status(send_time, status);
  apply_holder_request();
  if (status.has_duplicate) {
    health_.record_duplicate(send_time);
  }
  while (auto early = early_datagrams_.pop_due(kNever)) {
    early->delivery.payload = early->payload;
    handle_datagram(early->delivery);
  }
  retry_waiting_commands();
  return true;
}

void RobotLeg::post_uplink(Epoch /*epoch*/, const RelayBatch& batch) {
  if (const Request* const request = find_holder_request()) {
    forwarder_.post_to_operator(request->route, batch);
  } else {
    forwarder_.discard_batch(batch);
  }
}

void RobotLeg::retry_waiting_commands() {
  for (std::size_t count = waiting_commands_.size(); count > 0; --count) {
    handle_message(waiting_commands_.extract(0));
  }
}

void RobotLeg::report_refusal(const OperatorRoute& route, RefusalReason reason,
                              std::uint64_t count) {
  has_pending_gap_ = connection_.epoch != 0 || is_moving_here();
  // Without a status, the lifetime was spent on the move and not on the distance.
  post_drops(route,
             proof_ ? to_miss_cause(reason, MissCause::robot_link_full) : MissCause::disconnected,
             count);
}

void RobotLeg::post_drops(const OperatorRoute& route, MissCause cause, std::uint64_t count) {
  forwarder_.post_message(
      route.worker_index,
      DropNotice{route, {Direction::commands, cause, static_cast<std::uint32_t>(count)}});
}

void RobotLeg::send_pending_gap() {
  if (const TimePoint now = gateway_.get_time(); has_pending_gap_ &&
                                                 gap_limiter_.has_token(now, kGapLimit) &&
                                                 forwarder_.send_notice(peer_, RelayedGap{})) {
    gap_limiter_.charge_tokens(now, kGapLimit, 1);
    has_pending_gap_ = false;
  }
}

}  // namespace mpdgram::takeover
