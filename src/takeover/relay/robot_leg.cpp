#include "takeover/relay/robot_leg.h"

namespace mpdgram::takeover {
namespace {

/// How long a gateway keeps an operator's request that is not repeated.
constexpr Duration kRequestTimeout = std::chrono::seconds{3};
constexpr Duration kAnnouncementInterval = std::chrono::milliseconds{5};
constexpr std::size_t kMaxWaitingCommandBatchCount = 1024;
/// A smaller message takes at most 16 ms on an operator's link of 4 Mbit/s.
constexpr std::size_t kMinDeferredSize = 8192;
/// A leased robot's first status leaves together with the notice that activates its connection.
constexpr Duration kFirstStatusDelay = std::chrono::milliseconds{25};

}  // namespace

RobotLeg::RobotLeg(PeerId peer, RobotConnection connection, api::InternalGateway& gateway,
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
  if (request == nullptr || !request->read_channels[delivery.channel]) {
    ++skipped_count_;
    return false;
  }
  TimePoint& end_time =
      deferral_end_times_.try_emplace(delivery.channel, TimePoint::min()).first->second;
  if (delivery.payload.size() >= kMinDeferredSize &&
      delivery.deadline - delivery.capture_time > kDefaultLifetime) {
    end_time = std::max(end_time, delivery.deadline);
  }
  if (gateway_.get_time() <= end_time) {  // No datagram overtakes one of its own channel.
    defer_datagram(request->route, delivery);
  } else {
    uplink_.add_datagram(delivery, wrap_datagram(delivery, delivery.payload));
  }
  return true;
}

void RobotLeg::defer_datagram(const OperatorRoute& route, const Delivery& delivery) {
  uplink_.flush_batch();
  SendOptions options = delivery.get_relay_options(kControlChannel, delivery.priority);
  forwarder_.post_to_operator(route,
                              {{wrap_datagram(delivery, {}, RelayedPart::placeholder)}, options});
  options.token = forwarder_.hold_receipts({&delivery, 1});
  forwarder_.post_to_operator(
      route, {.messages = {wrap_datagram(delivery, delivery.payload, RelayedPart::deferred)},
              .options = options,
              .is_deferred = true});
}

void RobotLeg::handle_control_message(const Delivery& delivery, const ControlMessage& message) {
  uplink_.flush_batch();
  EncodedMessage public_answer;  // For the operators to whom the lease was not granted.
  const auto* const status = std::get_if<LeaseStatus>(&message);
  if (status != nullptr) {
    apply_status(delivery.capture_time, *status);
    LeaseStatus public_status = *status;
    public_status.session = {};
    public_answer = encode_control_message(public_status);
  } else if (std::holds_alternative<Unsupported>(message)) {
    public_answer = encode_control_message(message);
  }
  const Request* const holder_request = find_holder_request();
  const SendOptions options =
      delivery.get_relay_options(kControlChannel, kControlSendOptions.priority);
  for (const auto& [operator_name, request] : requests_) {
    const bool is_own = status == nullptr ? &request == holder_request
                                          : request.session == status->session &&
                                                operator_name == status->operator_name;
    const Payload payload = is_own ? delivery.payload : public_answer;
    if (!payload.empty()) {
      forwarder_.post_to_operator(request.route, {{wrap_datagram(delivery, payload)}, options});
    }
  }
}

void RobotLeg::handle_event(const Event& event, RobotConnection connection) {
  uplink_.handle_event(event);
  if (const Request* const request = find_holder_request()) {
    if (const auto* report = std::get_if<OutcomeReport>(&event.detail);
        report != nullptr && report->outcome == Outcome::refused &&
        is_relay_token(report->first_token)) {
      report_refusal(request->route, report->refusal_reason, report->count);
    } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
      forwarder_.post_to_operator(request->route, RelayedReset{event.epoch, *reset});
    }
  }
  if (connection.epoch == connection_.epoch) {
    connection_ = connection;
    return;
  }
  uplink_.flush_batch();
  lease_.forget_lease();
  connection_ = connection;
  connection_time_ = gateway_.get_time();
  has_status_ = is_arriving_ = has_left_ = false;
  barrier_answer_.reset();
  downlink_source_ = DownlinkSource::applications;
  skipped_count_ = 0;
  retry_waiting_commands();
}

void RobotLeg::handle_message(const OperatorRequest& message) {
  LeaseRequest request = message.request;
  const TimePoint send_time = *message.options.capture_time;
  const Request& stored_request = requests_[message.operator_name] = {
      message.route,
      request.session,
      request.action,
      request.is_supervisor,
      request.is_command_route,
      make_channel_set(std::exchange(request.read_channels, {})),
      send_time + kRequestTimeout};
  if (connection_.epoch == 0) {
    return;
  }
  apply_holder_request();
  if (is_premature(stored_request)) {
    return;
  }
  request.name = message.operator_name;
  const bool is_forwarded =
      forwarder_.send_message(peer_, request, message.options) && connection_.is_reachable;
  if (&stored_request == find_holder_request()) {
    health_.update_health(send_time, request.health);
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

void RobotLeg::handle_message(const CommandBatch& message) {
  const RelayBatch& batch = message.batch;
  const Request* const request = find_request(message.operator_name);
  if (request == nullptr || !may_command(*request)) {
    host_.count_drops(HostDropReason::not_lease_holder, batch.messages.size());
    forwarder_.discard_batch(batch);
    post_drops(message.route, MissCause::not_lease_holder, batch.messages.size());
    return;
  }
  if (is_moving_here() && waiting_commands_.size() < kMaxWaitingCommandBatchCount &&
      gateway_.get_time() < *batch.options.capture_time + batch.options.lifetime) {
    waiting_commands_.push_back({message});
    return;
  }
  send_pending_gap();
  if (const auto refusal = forwarder_.send_batch(peer_, batch)) {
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
  const Request* const request = find_holder_request();
  if (request == nullptr) {
    return;
  }
  if (!has_left_ && gateway_.has_left(peer_)) {
    has_left_ = true;
    uplink_.flush_batch();
    forwarder_.post_to_operator(request->route,
                                RelayedReset{connection_.epoch, {ResetReason::drained, true}});
  }
  if (barrier_answer_ && !gateway_.has_queued_datagrams(peer_)) {
    forwarder_.post_to_operator(request->route, *std::exchange(barrier_answer_, std::nullopt));
  }
}

void RobotLeg::apply_holder_request() {
  DownlinkSource source = DownlinkSource::applications;
  if (const Request* const request = find_holder_request()) {
    source = request->is_command_route ? DownlinkSource::relay : DownlinkSource::relay_finished;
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

void RobotLeg::remove_expired_state(TimePoint now) {
  std::erase_if(requests_, [now](const auto& entry) { return entry.second.expiry <= now; });
  lease_.expire_lease(now);
  apply_holder_request();
  retry_waiting_commands();
}

bool RobotLeg::is_idle(TimePoint now) const {
  return requests_.empty() && waiting_commands_.empty() && get_holder_name().empty() &&
         health_.get_diagnosis(now).causes.empty();
}

ChannelSet RobotLeg::get_read_channels() const {
  ChannelSet channels;
  for (const auto& [operator_name, request] : requests_) {
    // Before the status too, so that a move does not pause a camera.
    if (may_command(request)) {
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
/// wait for the status that confirms a supervisor's grant, or the lease on a new connection.
bool RobotLeg::may_command(const Request& request) const {
  return &request == find_holder_request() ||
         (request.action == LeaseAction::renew && !has_status_) ||
         (request.action == LeaseAction::acquire && request.is_supervisor);
}

/// In a planned move, the robot ends its previous downlink before a datagram from here expires. The
/// previous gateway forwards the requests for as long as it has the commands.
bool RobotLeg::is_premature(const Request& request) const {
  if (!has_status_) {
    return request.action == LeaseAction::renew && !request.is_command_route &&
           gateway_.get_time() < connection_time_ + kFirstStatusDelay;
  }
  const Request* const holder_request = find_holder_request();
  const bool is_preempting = request.is_supervisor && request.action == LeaseAction::acquire;
  return is_arriving_ && holder_request != nullptr && !holder_request->is_command_route &&
         holder_request->action == LeaseAction::renew && !is_preempting;
}

EncodedMessage RobotLeg::wrap_datagram(const Delivery& delivery, Payload payload,
                                       RelayedPart part) const {
  return encode_control_message(RelayedDatagram{delivery.epoch, delivery.sequence, skipped_count_,
                                                delivery.channel, delivery.priority, payload,
                                                part});
}

void RobotLeg::apply_status(TimePoint send_time, const LeaseStatus& status) {
  has_status_ = true;
  is_arriving_ = status.previous_epoch != 0;
  exempt_channels_ = make_channel_set(status.exempt_channels);
  lease_.apply_status(send_time, status);
  apply_holder_request();
  if (status.has_duplicate) {
    health_.record_duplicate(send_time);
  }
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
  has_pending_gap_ = true;
  // Without a status, the lifetime was spent on the move and not on the distance.
  post_drops(
      route,
      has_status_ ? to_miss_cause(reason, MissCause::robot_link_full) : MissCause::disconnected,
      count);
}

void RobotLeg::post_drops(const OperatorRoute& route, MissCause cause, std::uint64_t count) {
  forwarder_.post_message(
      route.worker_index,
      DropNotice{route, {Direction::commands, cause, static_cast<std::uint32_t>(count)}});
}

void RobotLeg::send_pending_gap() {
  has_pending_gap_ = has_pending_gap_ && !forwarder_.send_message(peer_, RelayedGap{});
}

}  // namespace mpdgram::takeover
