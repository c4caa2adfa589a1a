#include "takeover/relay/robot_leg.h"

#include "takeover/relay/robot_directory.h"

namespace mpdgram::takeover {
namespace {

/// How long a gateway keeps an operator's request that is not repeated.
constexpr Duration kRequestTimeout = std::chrono::seconds{3};
/// An operator whose requests stop for this long is no longer announced to a standby.
constexpr Duration kPresenceTimeout = 5 * kTickInterval;
/// The same for an observer, which sends two per second.
constexpr Duration kObserverPresenceTimeout = 16 * kTickInterval;
constexpr Duration kAnnouncementInterval = std::chrono::milliseconds{5};
/// For each direction, while the robot's status is awaited. It is counted in full packets.
constexpr std::size_t kMaxWaitingBytes = kMaxBatchBytes;
/// For all operators together, because each status answers all of them.
constexpr RateLimit kQueryLimit{.events_per_second = 20, .burst_size = 10};
/// Each change causes log records and events, and only a faulty robot reports more.
constexpr RateLimit kLeaseChangeLimit{.events_per_second = 5, .burst_size = 30};
/// A batch with less time to spare is not collected, so that it uses both legs at once.
constexpr Duration kMinAssemblySlack = std::chrono::milliseconds{25};
/// For each status. They yield to everything else.
constexpr std::uint32_t kMaxPaddingCount = 16;
constexpr SendOptions kPaddingSendOptions{.channel = kControlChannel,
                                          .priority = Priority::low,
                                          .subchannel = kNoticeSendOptions.subchannel - 1};
/// An observer's request is forwarded only if no other was for this long, without and with a lease.
constexpr Duration kPollInterval = kTickInterval / 2;
constexpr Duration kDrivenPollInterval = 3 * kTickInterval;

/// Returns true, and removes the lease ID from `status`, unless it is for the holder. A parked
/// request's `lease_id` may be old, so the name decides if it stands for one key. Other keys with
/// the holder's name get a digest.
bool hide_lease_id(LeaseStatus& status, std::string_view operator_name, LeaseId lease_id,
                   bool is_holder_known) {
  const bool is_named = get_person_name(operator_name) == status.operator_name;
  const bool is_holder = is_named && (lease_id == status.lease_id ||
                                      (!is_holder_name(operator_name) && !is_holder_known));
  status.lease_id_digest = is_named && !is_holder ? get_lease_id_digest(status.lease_id) : 0;
  status.lease_id = is_holder ? status.lease_id : LeaseId{};
  return !is_holder;
}

TimePoint get_deadline(const RelayBatch& batch) {
  return *batch.options.capture_time + batch.options.lifetime;
}

DeadlineQueue<CommandBatch>::Entry make_waiting_entry(const CommandBatch& message) {
  return {.value = message, .size = std::max(message.batch.bytes->count_bytes(), kMaxPayloadSize)};
}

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

bool RobotLeg::is_read_by_holder(ChannelId channel) const {
  const Request* const holder = find_holder_request();
  return proof_ ? holder != nullptr && holder->get_read_channels()[channel]
                : std::ranges::any_of(requests_,
                                      [this](auto& entry) { return awaits_status(entry.second); });
}

void RobotLeg::handle_datagram(const Delivery& delivery, const StreamHeader& header) {
  const bool is_for_holder = is_read_by_holder(delivery.channel);
  if (header.channel != delivery.channel ||
      (!is_for_holder && !observers_.get_channels()[delivery.channel])) {
    return;
  }
  if (!proof_) {
    if (early_datagrams_.get_total_size() < kMaxWaitingBytes) {
      early_datagrams_.push_back({.value = {HeldDelivery{delivery}, header},
                                  .size = std::max(delivery.payload.size(), kMaxPayloadSize)});
    }
    return;
  }
  Delivery relayed = delivery;
  relayed.receipt = delivery.receipt.make_relay_copy();  // Only the holder's leg can settle it.
  if (is_for_holder && !relayed.ends_batch) {
    const TimePoint now = gateway_.get_time();
    const Request& holder = *find_holder_request();
    const Duration delay = uplink_.update_added_delay(now, delivery.priority, holder.operator_rate);
    relayed.ends_batch = now + holder.operator_rtt + delay + kMinAssemblySlack > delivery.deadline;
  }
  uplink_.add_datagram(relayed, header.get_substream(),
                       RelayedDatagram{proof_->stream, header, delivery.payload});
}

void RobotLeg::handle_control_message(const Delivery& delivery, const ControlMessage& message) {
  const auto* const status = std::get_if<LeaseStatus>(&message);
  if (status != nullptr && !apply_status(delivery.capture_time, *status)) {
    return;
  }
  uplink_.flush_overdue_batches(gateway_.get_time());
  const Request* const holder = find_holder_request();
  const SendOptions options =
      delivery.get_relay_options(kControlChannel, kControlSendOptions.priority);
  for (const auto& [operator_name, request] : requests_) {
    ControlMessage answer = message;
    if (auto* const own_status = std::get_if<LeaseStatus>(&answer)) {
      own_status->request_age += request.gateway_age;
      own_status->has_duplicate |= gateway_.has_duplicate(peer_);
      own_status->command_progress.clear();
      if (hide_lease_id(*own_status, operator_name, request.lease_id, holder != nullptr)) {
        if (holder != nullptr && !request.command_channels.empty()) {
          own_status->command_progress = holder->state.progress;
        }
      }
    } else if (&request != holder && !std::holds_alternative<Unsupported>(message)) {
      continue;
    }
    const EncodedMessage bytes = encode_control_message(answer);
    post_to_operator(request, RelayedMessage{delivery.epoch, bytes, lease_.get_robot_name()},
                     options);
  }
  // A subscriber accepts a new instance's datagrams only after its status.
  while (auto early = proof_ ? early_datagrams_.pop_due(kNever) : std::nullopt) {
    handle_datagram(early->first, early->second);
  }
}

void RobotLeg::handle_event(const Event& event) {
  uplink_.handle_event(event);
  const bool is_current = event.epoch == connection_.epoch;
  const auto* const reset = std::get_if<Reset>(&event.detail);
  if (reset != nullptr) {
    post_reset(event.epoch, *reset);
  }
  if (is_current ? reset == nullptr : !std::holds_alternative<Connected>(event.detail)) {
    return;
  }
  flush_uplink();
  lease_.forget_lease();
  proof_.reset();
  early_datagrams_ = {};
  unconfirmed_commands_ = {};
  has_left_ = false;
  downlink_source_ = DownlinkSource::applications;
  observers_.handle_connect();
}

void RobotLeg::post_reset(Epoch epoch, const Reset& reset) {
  flush_uplink();
  connection_.last_reset = {epoch, epoch == connection_.epoch ? reset : Reset{reset.reason}};
  for (const auto& [operator_name, request] : requests_) {
    post_last_reset(request);
  }
}

void RobotLeg::post_last_reset(const Request& request) {
  const RelayedReset& last = connection_.last_reset;
  post_to_operator(request, RelayedReset{last.epoch, last.reset, lease_.get_robot_name()});
}

bool RobotLeg::store_request(const OperatorRequest& message) {
  Request request{message.request, message.route};
  request.channels = {make_channel_set(request.command_channels).reset(kControlChannel),
                      make_channel_set(request.read_channels).reset(kControlChannel)};
  request.arrival_time = message.arrival_time;
  request.expiry = gateway_.get_time() + kRequestTimeout;
  if (request.is_supervisor && request.action == LeaseAction::acquire) {
    request.preemption = message;
  }
  Request& stored = requests_[message.operator_name];
  const bool is_same_observer =
      stored.is_observing && stored.route == request.route && stored.channels == request.channels;
  // The holder's applications request their keyframes with commands.
  if (request.is_observing && &stored != find_holder_request() &&
      (!is_same_observer || stored.state.reader_version != request.state.reader_version)) {
    observers_.request_keyframes(request.get_read_channels());
  }
  const bool is_repetition = is_same_observer && !stored.is_parked && message.is_observation() &&
                             stored.action == LeaseAction::query;
  stored = std::move(request);
  return !is_repetition;
}

void RobotLeg::add_parked_requests(std::span<const OperatorRequest> messages) {
  for (const OperatorRequest& message : messages) {
    const Request* const request = find_request(message.operator_name);
    if (request == nullptr || request->arrival_time <= message.arrival_time) {
      store_request(message);
      requests_.at(message.operator_name).is_parked = true;
      post_answer(requests_.at(message.operator_name), RequestProgress::idle_standby);
    }
  }
  announce_operator();
  apply_requests();
}

void RobotLeg::handle_message(const OperatorRequest& message) {
  const bool is_new = store_request(message);
  const Request& request = requests_.at(message.operator_name);
  const TimePoint send_time = *message.options.capture_time;
  if (is_new) {
    announce_operator();
    apply_requests();
  }
  if (request.state.robot_epoch != 0 && request.state.robot_epoch == connection_.last_reset.epoch) {
    post_last_reset(request);
  }
  if (connection_.epoch == 0) {
    if (!message.is_answered) {
      post_answer(request, gateway_.has_any_standby(peer_) ? RequestProgress::idle_standby
                                                           : RequestProgress::elsewhere);
    }
    return;
  }
  const bool is_forwarded = forward_request(message, request) && connection_.is_reachable;
  if (&request == find_holder_request()) {
    health_.update_health(send_time, request.health);
    return;
  }
  if (!message.is_answered && (is_new || !is_forwarded || !proof_)) {
    post_answer(request, is_forwarded ? RequestProgress::forwarded : RequestProgress::robot_silent);
  }
  if (request.health.has_duplicate && !message.is_observation()) {
    health_.record_duplicate(send_time);
  }
}

bool RobotLeg::forward_request(const OperatorRequest& message, const Request& stored_request) {
  const TimePoint now = gateway_.get_time();
  LeaseRequest request = message.request;
  if (message.is_observation() || message.is_answered) {
    const Duration interval = get_holder_name().empty() ? kPollInterval : kDrivenPollInterval;
    if (now < forward_time_ + interval && !observers_.has_unnumbered_channels()) {
      return true;
    }
    request = {.gateway_age = request.gateway_age};
  }
  if (!may_change_lease(stored_request)) {
    if (!query_limiter_.take_token(now, kQueryLimit)) {
      return true;
    }
    request.action = LeaseAction::query;
    request.lease_id = {};
    request.instance = {};
    request.read_channels.clear();
  }
  request.name = get_person_name(message.operator_name);
  // The observation of a holder outlasts its lease.
  const Request* const holder = find_holder_request();
  request.observed_channels = list_channels(
      observers_.get_channels() |
      (holder != nullptr && holder->is_observing ? holder->get_read_channels() : ChannelSet{}));
  request.has_application_datagrams = check_application_datagrams();
  forward_time_ = now;
  return forwarder_.send_message(peer_, request, message.options);
}

bool RobotLeg::check_application_datagrams() {
  const TimePoint now = gateway_.get_time();
  if (get_holder_name().empty()) {
    application_deadline_ = now + kMaxLifetime;
  } else if (now < application_deadline_ && !gateway_.has_queued_datagrams(peer_)) {
    application_deadline_ = now;
  }
  return now < application_deadline_;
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
  const Request* request = find_request(message.operator_name);
  request = request != nullptr && request->lease_id == message.lease_id ? request : nullptr;
  if (request != nullptr && awaits_status(*request)) {
    if ((connection_.epoch != 0 || is_moving_here()) &&
        waiting_commands_.get_total_size() < kMaxWaitingBytes &&
        gateway_.get_time() < get_deadline(batch)) {
      waiting_commands_.push_back(make_waiting_entry(message));
    } else {
      forwarder_.discard_batch(batch, MissCause::disconnected);
    }
  } else if (request != nullptr && may_command(*request)) {
    repeat_preemption(requests_.at(message.operator_name), batch.options);
    if (!forwarder_.send_batch(peer_, batch)) {
      return;
    }
    if (request == find_holder_request()) {
      copy_commands_to_observers(batch);
    } else if (unconfirmed_commands_.get_total_size() < kMaxWaitingBytes) {
      unconfirmed_commands_.push_back(make_waiting_entry(message));
    }
  } else {
    host_.count_drops(HostDropReason::not_lease_holder, batch.size());
    forwarder_.discard_batch(batch, MissCause::not_lease_holder);
  }
}

/// A Command has the holder's lease ID, which no observer may learn.
void RobotLeg::copy_commands_to_observers(const RelayBatch& batch) {
  const ChannelId channel = get_substream_channel(batch.options.subchannel);
  if (!proof_ || !observers_.get_channels(Direction::commands)[channel]) {
    return;
  }
  RelayBatch copy{.options = batch.options};
  for (const Payload payload : batch.bytes->get_payloads()) {
    const auto command = std::get<Command>(decode_control_message(payload).value_or(Command{}));
    append_control_message(RelayedDatagram{proof_->stream, command.header, command.payload,
                                           std::uint64_t{proof_->term} + 1},
                           *copy.bytes);
  }
  copy.options.token = 0;
  copy.options.subchannel = get_subchannel(batch.options.subchannel, Direction::commands);
  observers_.post_batch(Direction::commands, channel, copy);
}

void RobotLeg::copy_confirmed_commands() {
  for (std::size_t count = unconfirmed_commands_.size(); count > 0; --count) {
    const CommandBatch message = unconfirmed_commands_.extract(0);
    if (lease_.is_held_by(message.lease_id)) {
      copy_commands_to_observers(message.batch);
    } else if (gateway_.get_time() < get_deadline(message.batch)) {
      unconfirmed_commands_.push_back(make_waiting_entry(message));
    }
  }
}

void RobotLeg::send_notices() {
  if (is_moving_here() && gateway_.get_time() >= announcement_time_) {
    announcement_time_ = gateway_.get_time() + kAnnouncementInterval;
    for (const auto& [operator_name, request] : requests_) {
      if (request.action == LeaseAction::renew) {
        post_answer(request, RequestProgress::standby);
      }
    }
  }
  if (!has_left_ && gateway_.has_left(peer_)) {
    has_left_ = true;
    post_reset(connection_.epoch, {ResetReason::drained, true});
  }
}

void RobotLeg::apply_requests() {
  const Request* const holder = find_holder_request();
  std::vector<Observer> observers;
  for (const auto& [operator_name, request] : requests_) {
    if (request.is_observing && &request != holder) {
      observers.push_back({request.route, request.channels});
    }
  }
  gateway_.set_subscriber_count(peer_, observers.size() + (holder != nullptr ? 1 : 0));
  observers_.set_observers(std::move(observers));
  DownlinkSource source = DownlinkSource::applications;
  if (holder != nullptr) {
    source = holder->is_command_route ? DownlinkSource::relay : DownlinkSource::relay_finished;
    gateway_.set_application_channels(peer_, host_.get_read_channels(peer_));
  }
  if (std::exchange(downlink_source_, source) != source) {
    gateway_.set_downlink_source(peer_, source);
  }
  announce_readers();
}

void RobotLeg::announce_readers() {
  ChannelSet channels = host_.get_read_channels(peer_);
  for (const auto& [operator_name, request] : requests_) {
    // Before the status too, so that a move does not pause a camera.
    if (request.action != LeaseAction::query && (may_command(request) || awaits_status(request))) {
      channels |= request.get_read_channels();
    }
  }
  const ChannelSet new_channels =
      observers_.update_announcement(channels, !get_holder_name().empty());
  gateway_.set_read_channels(peer_, channels | observers_.get_announced_channels(),
                             new_channels | host_.take_new_readers(peer_));
}

void RobotLeg::announce_operator() {
  OperatorPresence presence = OperatorPresence::absent;
  Duration rtt{};
  std::uint32_t observer_count = 0;
  for (const auto& [operator_name, request] : requests_) {
    // A parked request may have old channels, or an observer that has left.
    if (request.is_observing && !request.is_parked &&
        gateway_.get_time() < request.arrival_time + kObserverPresenceTimeout) {
      ++observer_count;
    }
    if ((request.action == LeaseAction::renew || request.state.is_searching) &&
        gateway_.get_time() < request.arrival_time + kPresenceTimeout) {
      presence = std::max(presence, request.state.is_searching ? OperatorPresence::searching
                                                               : OperatorPresence::present);
      rtt = std::max<Duration>(rtt, request.operator_rtt);
    }
  }
  gateway_.announce_operator(peer_, presence, rtt, observer_count);
}

void RobotLeg::handle_tick(TimePoint now) {
  for (auto& [operator_name, request] : requests_) {
    if (request.is_parked && request.expiry <= now && connection_.epoch != 0) {
      // Its operator may be paused or cut off, so it gets no more datagrams, but still the answers.
      const TimePoint expiry = request.arrival_time + kParkedRequestTimeout;
      request = {{}, request.route, {}, request.arrival_time, expiry, true};
    }
    if (request.is_parked && (connection_.epoch != 0 || gateway_.has_any_standby(peer_))) {
      post_answer(request, RequestProgress::idle_standby);
    }
  }
  std::erase_if(requests_, [now](const auto& entry) { return entry.second.expiry <= now; });
  announce_operator();
  if (!has_left_) {  // Otherwise the statuses take the new gateway, and commands still this one.
    lease_.expire_lease(now, connection_.is_reachable);
  }
  while (!early_datagrams_.empty() && early_datagrams_[0].value.first.deadline <= now) {
    early_datagrams_.extract(0);
  }
  uplink_.flush_overdue_batches(now);
  apply_requests();
  retry_waiting_commands();
}

bool RobotLeg::is_idle(TimePoint now) const {
  return requests_.empty() && waiting_commands_.empty() && get_holder_name().empty() &&
         !lease_.awaits_end() && observers_.get_announced_channels().none() &&
         health_.get_diagnosis(now).causes.empty();
}

const RobotLeg::Request* RobotLeg::find_request(const std::string& operator_name) const {
  const auto entry = requests_.find(operator_name);
  return entry == requests_.end() ? nullptr : &entry->second;
}

const RobotLeg::Request* RobotLeg::find_holder_request() const {
  const std::string& name = get_holder_name();
  for (auto entry = requests_.lower_bound(name);
       !name.empty() && entry != requests_.end() && entry->first.starts_with(name); ++entry) {
    if (lease_.is_held_by(entry->second.lease_id) && get_person_name(entry->first) == name) {
      return &entry->second;
    }
  }
  return nullptr;
}

/// The robot checks each command's lease ID, which no other operator is told. So commands need not
/// wait for the status that confirms a supervisor's acquisition, which its release may precede.
bool RobotLeg::may_command(const Request& request) const {
  return &request == find_holder_request() || (request.action != LeaseAction::renew &&
                                               request.is_supervisor && may_change_lease(request));
}

bool RobotLeg::may_change_lease(const Request& request) const {
  if (!proof_ || request.action == LeaseAction::query) {
    return false;
  }
  const bool is_available =
      get_holder_name().empty() || (request.is_supervisor && !lease_.is_held_by_supervisor());
  return request.lease_id == proof_->lease_id ||
         (request.action != LeaseAction::renew && request.instance == proof_->instance &&
          is_available);
}

bool RobotLeg::is_channel_open(ChannelId channel) const {
  return get_holder_name().empty() || exempt_channels_[channel];
}

bool RobotLeg::apply_status(TimePoint send_time, const LeaseStatus& status) {
  const TimePoint now = gateway_.get_time();
  if (status.is_held() && lease_.is_change(status) &&
      !connection_.lease_change_limiter.take_token(now, kLeaseChangeLimit)) {
    return false;
  }
  proof_ = {status.identity.instance, status.lease_id, status.term,
            get_stream_id(lease_.get_robot_name(), status.identity.instance)};
  exempt_channels_ = make_channel_set(status.exempt_channels);
  (void)check_application_datagrams();  // The status may close their channels.
  lease_.apply_status(send_time, status);
  observers_.set_numbered_channels(make_channel_set(status.observed_channels));
  apply_requests();
  if (status.has_duplicate) {
    health_.record_duplicate(send_time);
  }
  copy_confirmed_commands();
  retry_waiting_commands();
  for (auto count = std::min(status.sequence_excess, kMaxPaddingCount); count > 0; --count) {
    forwarder_.send_message(peer_, Padding{}, kPaddingSendOptions);
  }
  return true;
}

void RobotLeg::post_uplink(RelayBatch batch, std::span<const Delivery> deliveries) {
  const ChannelId channel = deliveries.front().channel;
  batch.options.subchannel = get_subchannel(batch.options.subchannel, Direction::uplink);
  if (const Request* const holder = find_holder_request();
      holder != nullptr && holder->get_read_channels()[channel]) {
    RelayBatch tracked_batch = batch;
    tracked_batch.options.token = forwarder_.hold_receipts(deliveries);
    post_to_operator(*holder, tracked_batch);
  }
  observers_.post_batch(Direction::uplink, channel, batch);
}

std::uint16_t RobotLeg::get_subchannel(SubstreamId substream, Direction direction) const {
  const std::size_t index =
      2 * static_cast<std::size_t>(peer_) + static_cast<std::size_t>(direction);
  return 1 + (substream + index * (kSubchannelCount + 1)) % (kNoticeSendOptions.subchannel - 1);
}

void RobotLeg::post_to_operator(const Request& request, const RelayBatch& batch) {
  const bool is_query = request.action == LeaseAction::query;
  if (!forwarder_.post_message(request.route.worker_index, StreamBatch{request.route, peer_, batch},
                               is_query ? kObserverQueueCapacity : kWorkerQueueCapacity)) {
    forwarder_.discard_batch(batch, MissCause::gateway_overloaded);
  }
}

void RobotLeg::post_to_operator(const Request& request, const ControlMessage& message,
                                const SendOptions& options) {
  const RelayBatch batch{.options = options};
  append_control_message(message, *batch.bytes);
  post_to_operator(request, batch);
}

void RobotLeg::retry_waiting_commands() {
  for (std::size_t count = waiting_commands_.size(); count > 0; --count) {
    handle_message(waiting_commands_.extract(0));
  }
}

}  // namespace mpdgram::takeover
