#include "takeover/operator/takeover_client.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// The robot answers a request on every tick, so this is several consecutive losses.
constexpr Duration kSilenceTimeout = std::chrono::milliseconds{400};
/// A robot that prepares a move has lost its gateway if its silence exceeds the longest recent one
/// by this margin. Otherwise it may only have missed some feedback.
constexpr Duration kFailoverMargin = std::chrono::milliseconds{25};
/// The robot sends at least one status per tick, so any longer interval is an outage.
constexpr Duration kMaxArrivalInterval = std::chrono::milliseconds{105};
/// The longest recent interval shrinks by the elapsed time divided by this.
constexpr int kIntervalDecayDivisor = 16;
/// After this silence, the lifetime of the requests may be too short for the distance.
constexpr Duration kDistanceTimeout = std::chrono::seconds{1};
/// How long the robot's gateway must be unreachable before the operator searches at the others.
constexpr Duration kLinkLossTimeout = std::chrono::milliseconds{250};
/// After an outage of the operator's own links, all gateways are reachable this soon after the
/// first.
constexpr Duration kLinkRecoveryTime = std::chrono::milliseconds{1500};
/// A blocking reason is logged once it has lasted longer than an ordinary acquisition or failover.
constexpr Duration kBlockingReasonLogDelay = std::chrono::seconds{1};
constexpr Duration kBlockingReasonLogInterval = std::chrono::seconds{5};

}  // namespace

TakeoverClient::TakeoverClient(TimePoint now, TakeoverConfig config, api::InternalStation& station,
                               Host& host)
    : config_(std::move(config)),
      station_(station),
      host_(host),
      lease_(
          host, config_.session,
          {host, config_.robot_name, [this](const auto& change) { events_.write_event(change); }},
          now + config_.acquire_timeout),
      reporter_(host, config_.robot_name),
      start_time_(now),
      blocking_reason_log_time_(now + kBlockingReasonLogDelay) {
  add_new_links();
}

void TakeoverClient::add_new_links() {
  while (links_.size() < station_.get_link_count()) {
    const LinkEndpoint endpoint{station_, static_cast<LinkId>(links_.size())};
    links_.push_back(
        {endpoint, station_.get_peer(endpoint.get_status().gateway)->name, RouteId{links_.size()}});
  }
}

Link& TakeoverClient::get_link(PeerId gateway) {
  add_new_links();
  return links_[static_cast<std::size_t>(station_.get_link_id(gateway))];
}

void TakeoverClient::handle_delivery(const Delivery& delivery) {
  Link& link = get_link(delivery.peer);
  if (delivery.channel != kControlChannel) {
    return;
  }
  const auto message = decode_control_message(delivery.payload);
  if (!message) {
    link.send_message(message.error());
    return;
  }
  if (const auto* datagram = std::get_if<RelayedDatagram>(&*message)) {
    if (events_.get_epoch() != 0 && datagram->stream == receiver_.get_id()) {
      if (&link == robot_link_) {
        record_arrival(link.endpoint.get_time());
      }
      count_stream({.arrived = 1});
      receiver_.handle_datagram(link.endpoint.get_time(), delivery, *datagram);
    }
    return;
  }
  if (const auto* relayed = std::get_if<RelayedMessage>(&*message)) {
    handle_relayed_message(link, delivery, *relayed);
    return;
  }
  delivery.receipt.confirm();
  if (const auto* reset = std::get_if<RelayedReset>(&*message)) {
    handle_relayed_reset(link, *reset);
  } else if (const auto* answer = std::get_if<GatewayAnswer>(&*message)) {
    link.answer = *answer;
    if (answer->progress == RequestProgress::standby && is_robot_silent(link.endpoint.get_time())) {
      set_route(link, false);
    }
  } else if (const auto* report = std::get_if<DropReport>(&*message)) {
    if (report->cause == MissCause::lost) {
      count_stream({.gateway_unconfirmed = report->count});
      return;
    }
    count_stream({.gateway_drops = report->direction == Direction::uplink ? report->count : 0});
    handle_drop_report(*report, link.name);
  } else if (const auto* loss = std::get_if<RelayedLoss>(&*message)) {
    link.endpoint.report_loss(loss->epoch, loss->first_sequence, loss->count);
  } else if (const auto* unsupported = std::get_if<Unsupported>(&*message)) {
    incompatibility_ = describe_unsupported(*unsupported, "gateway " + link.name);
  }
}

void TakeoverClient::handle_relayed_message(Link& link, const Delivery& delivery,
                                            const RelayedMessage& relayed) {
  const TimePoint now = link.endpoint.get_time();
  const auto message = decode_control_message(relayed.message);
  if (!message) {
    return;
  }
  const bool is_connected = events_.get_epoch() != 0 && relayed.epoch >= first_epoch_;
  delivery.receipt.confirm();
  link.has_status = true;
  const auto* const status = std::get_if<LeaseStatus>(&*message);
  if (const auto* unsupported = std::get_if<Unsupported>(&*message)) {
    incompatibility_ = describe_unsupported(*unsupported, "the robot");
  } else if (status != nullptr ? follow_robot(link, delivery, relayed.epoch, *status)
                               : is_connected) {
    count_stream({.arrived = 1});
    handle_robot_message(now, delivery.capture_time, *message);
  }
}

bool TakeoverClient::follow_robot(Link& link, const Delivery& delivery, Epoch epoch,
                                  const LeaseStatus& status) {
  const TimePoint now = link.endpoint.get_time();
  const bool is_own = status.session == config_.session;
  if (selector_.record_status(now, delivery.capture_time, status, is_own)) {
    // A restarted robot that has lost its disk and its clock can have an epoch that is not new.
    end_connection(now, {ResetReason::superseded});
    robot_epoch_ = ended_epoch_ = 0;
  }
  if (status.identity.instance != selector_.get_selected_instance() || epoch < robot_epoch_ ||
      epoch <= ended_epoch_) {
    return false;
  }
  if (std::exchange(first_epoch_, status.first_epoch) != status.first_epoch) {
    end_connection(now, {ResetReason::superseded});
  }
  const bool is_connected = events_.get_epoch() != 0;
  if (std::exchange(robot_epoch_, epoch) != epoch) {
    move_deadline_ = kNever;
    if (is_connected && lease_.is_holder() && robot_link_ != &link && robot_link_->is_reachable) {
      link.endpoint.inherit_paths(robot_link_->endpoint);
    }
  }
  robot_link_ = &link;
  if (!is_connected) {
    const Epoch stream_epoch = events_.get_next_epoch(epoch);
    config_.store_raised_epoch(stream_epoch);
    events_.write_connected(stream_epoch);
    unblock_senders();
  }
  // An operator that waits for another holder gets one gap for that time, after its grant.
  const bool is_expecting = is_own || has_waited_for_holder_;
  if (!std::exchange(is_stream_expected_, is_expecting) || is_own) {
    receiver_.handle_status(now, status,
                            is_expecting ? host_.get_read_channels(PeerId{}) : ChannelSet{});
  }
  record_arrival(now);
  return true;
}

void TakeoverClient::handle_relayed_reset(const Link& link, const RelayedReset& reset) {
  // A copy of the robot at another gateway can have the same epoch.
  if (&link != robot_link_ || reset.epoch != robot_epoch_ || move_deadline_ != kNever) {
    return;
  }
  if (reset.reset.is_planned_move) {
    move_deadline_ = link.endpoint.get_time() + kMaxLifetime;
  } else {
    ended_epoch_ = reset.epoch;
    end_connection(link.endpoint.get_time(), reset.reset);
  }
}

void TakeoverClient::end_connection(TimePoint now, const Reset& reset) {
  move_deadline_ = kNever;
  if (events_.get_epoch() != 0) {
    receiver_.flush_datagrams(now);
    monitor_.record_reset();
    events_.write_reset(reset, robot_link_);
    is_move_planned_ = false;
  }
}

void TakeoverClient::set_route(Link& link, bool is_planned_move) {
  if (route_.get_link() == &link) {
    return;
  }
  route_.set_link(link, is_planned_move);
  if (!is_planned_move) {
    commands_.abandon_other_links(link);
  }
  (void)route_.release_previous_link();
  send_requests();
  unblock_senders();
}

/// The request that follows tells the old gateway that the last command has passed.
void TakeoverClient::update_route() {
  if (route_.release_previous_link()) {
    send_requests();
  }
}

void TakeoverClient::record_arrival(TimePoint now) {
  set_route(*robot_link_, std::exchange(is_move_planned_, true));
  update_route();
  is_robot_reachable_ = true;
  events_.set_reachability(true);
  const Duration interval =
      std::min(now - std::min(now, std::exchange(last_arrival_time_, now)), kMaxArrivalInterval);
  longest_arrival_interval_ =
      std::max(interval, longest_arrival_interval_ - interval / kIntervalDecayDivisor);
}

/// Commands that follow a false alarm are lost. So the silence must be longer while the robot's
/// gateway still answers, because the recent intervals underestimate those of irregular traffic.
bool TakeoverClient::is_robot_silent(TimePoint now) const {
  const int interval_count = robot_link_ != nullptr && robot_link_->is_responsive() ? 2 : 1;
  return now - (interval_count * longest_arrival_interval_) - kFailoverMargin > last_arrival_time_;
}

bool TakeoverClient::is_searching(TimePoint now, const Link& link) const {
  if (now - kSilenceTimeout <= last_arrival_time_) {
    return false;
  }
  const bool has_lost_gateway =
      events_.get_epoch() == 0 || move_deadline_ != kNever ||
      (!robot_link_->is_reachable && now > robot_link_->reachability_time + kLinkLossTimeout);
  return has_lost_gateway &&
         (&link == robot_link_ ||
          (link.is_reachable && now > link.reachability_time + kLinkRecoveryTime));
}

void TakeoverClient::write_delivery(const Delivery& delivery) {
  if (lease_.is_holder()) {
    monitor_.count_offered(Direction::uplink, 1);
  }
  if (host_.get_read_channels(PeerId{})[delivery.channel]) {
    delivery.receipt.set_drop_tally(unconsumed_datagrams_);
    events_.write_delivery(delivery);
  }
}

void TakeoverClient::write_gap(std::uint64_t count) {
  count_stream({.lost = count});
  events_.write_gap(count);
}

void TakeoverClient::handle_robot_message(TimePoint now, TimePoint send_time,
                                          const ControlMessage& message) {
  if (const auto* status = std::get_if<LeaseStatus>(&message)) {
    lease_.handle_status(now, send_time, *status);
    has_waited_for_holder_ |= lease_.is_waiting() && status->is_held() && robot_link_->answer &&
                              (status->is_supervisor || !robot_link_->answer->is_supervisor);
    has_exempt_channels_ = !status->exempt_channels.empty();
    monitor_.record_status(*status, now - send_time, lease_.is_holder());
    if (lease_.is_waiting() && check_route(now).empty() && lease_.start_acquiring()) {
      send_requests();
    }
  } else if (const auto* report = std::get_if<DropReport>(&message)) {
    if (report->cause == MissCause::lost) {
      count_stream({.robot_unconfirmed = report->count});
      return;
    }
    // These misses are in neither the sequence numbers nor the count of a status.
    monitor_.count_missed(report->direction, report->count);
    monitor_.count_offered(report->direction,
                           report->direction == Direction::uplink ? report->count : 0);
    handle_drop_report(*report, config_.robot_name);
  }
}

void TakeoverClient::handle_drop_report(const DropReport& report, std::string_view reporter_name) {
  monitor_.attribute_misses(report);
  host_.count_drops(HostDropReason::relay_refused, report.count);
  const TakeoverHealth health = monitor_.get_health();
  if (health.get_direction(report.direction).miss_percent == 0) {
    host_.log_message(
        LogLevel::warning, "{}: dropped {}", reporter_name,
        describe_drops(report.direction, report.cause, report.count, health.base_age));
  }
}

void TakeoverClient::handle_event(const Event& event) {
  Link& link = get_link(event.peer);
  link.handle_event(event);
  if (std::holds_alternative<Connected>(event.detail)) {
    send_requests(&link);
  } else if (const auto* report = std::get_if<OutcomeReport>(&event.detail);
             report != nullptr && report->first_token != 0) {
    if (report->outcome == Outcome::refused) {
      attribute_refusal(report->refusal_reason, report->count);
    }
    route_.handle_report(link, *report);
    for (const OutcomeReport& range : commands_.handle_report(link, *report)) {
      events_.write_event(range, &link);
    }
  } else if (const auto* hint = std::get_if<LossHint>(&event.detail);
             hint != nullptr && hint->first_token != 0) {
    for (const LossHint& range : commands_.handle_hint(link, *hint)) {
      events_.write_event(range, &link);
    }
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    handle_link_reset(link, *reset);
    events_.record_pending_commands(link);  // No tick follows the last reset.
  } else if (const auto* gap = std::get_if<Gap>(&event.detail);
             gap != nullptr && &link == robot_link_) {
    count_stream({.second_leg_gaps = gap->count});
  } else if (std::holds_alternative<Writable>(event.detail)) {
    unblock_senders();
  }
}

void TakeoverClient::handle_link_reset(const Link& link, const Reset& reset) {
  const bool is_closed = lease_.is_finished() && std::ranges::none_of(links_, &Link::is_connected);
  if (is_closed || (&link == robot_link_ && move_deadline_ == kNever)) {
    end_connection(link.endpoint.get_time(), {reset.reason});
  }
}

void TakeoverClient::handle_tick(TimePoint now) {
  add_new_links();
  const std::string blocking_reason = describe_blocking_reason(now);
  lease_.handle_tick(now, blocking_reason);
  if (selector_.is_replaced()) {
    lease_.fail_takeover(
        fmt::format("the takeover has ended, because another robot answers as {}: its host has "
                    "rebooted, or its key was copied or reassigned in the robots file",
                    config_.robot_name));
  }
  if (blocking_reason.empty() || lease_.is_finished()) {
    blocking_reason_log_time_ = now + kBlockingReasonLogDelay;
  } else if (now >= blocking_reason_log_time_) {
    host_.log_message(LogLevel::warning, "{}: waiting: {}", config_.robot_name, blocking_reason);
    blocking_reason_log_time_ = now + kBlockingReasonLogInterval;
  }
  if (now - kSilenceTimeout > last_arrival_time_) {
    is_robot_reachable_ = false;
    events_.set_reachability(false);
  }
  if (now >= move_deadline_) {
    ended_epoch_ = robot_epoch_;
    end_connection(now, {ResetReason::drained});
  }
  (void)route_.release_previous_link();
  commands_.remove_old_commands(now);
  events_.record_pending_commands(get_main_link());
  const auto unconsumed_count = static_cast<std::uint32_t>(unconsumed_datagrams_.take_count());
  monitor_.count_missed(Direction::uplink, unconsumed_count);
  monitor_.attribute_misses({Direction::uplink, MissCause::not_consumed, unconsumed_count});
  monitor_.start_interval();
  TakeoverHealth health = monitor_.get_health();
  health.has_duplicate = selector_.has_duplicate(now);
  reporter_.update_health(now, health);
  const Duration relay_delay =
      std::max<Duration>(monitor_.get_base_age(Direction::commands) - measure_max_rtt(links_), {});
  const bool is_silent =
      now - kDistanceTimeout > (robot_link_ != nullptr ? last_arrival_time_ : start_time_);
  for (Link& link : links_) {
    link.control_options =
        make_control_options(is_silent ? kMaxLifetime : 2 * Duration{health.base_age});
  }
  station_.set_relay_delay(relay_delay);
  send_requests();
}

SendResult TakeoverClient::send_commands(Batch batch, const SendOptions& options) {
  // A supervisor's commands follow its request at once, so the robot is never without commands.
  const bool is_preempting =
      lease_.is_preemption_pending() && robot_link_->answer && robot_link_->answer->is_supervisor;
  if (!lease_.is_holder() && !is_preempting) {
    host_.count_drops(HostDropReason::not_lease_holder, batch.size());
    return refuse_commands(batch, RefusalReason::not_lease_holder);
  }
  announce_readers();  // The answer to a command must find its reader.
  update_route();
  SendOptions link_options = options;
  link_options.channel = kControlChannel;
  link_options.subchannel = get_substream_id(options.channel, options.subchannel);
  SendResult result = tl::unexpected{Refusal{RefusalReason::would_block}};
  // The endpoint's limit includes more room than the header of a Command takes.
  if (std::ranges::any_of(batch,
                          [](Payload payload) { return payload.size() > kMaxMessageSize; })) {
    result = refuse_commands(batch, RefusalReason::too_large);
  } else {
    const Link& link = route_.select_link(batch, options);
    const std::vector<EncodedMessage> commands = commands_.encode_commands(link, batch, options);
    const std::vector<Payload> payloads{commands.begin(), commands.end()};
    // A command could pass the queued request, but not a copy of it on its own subchannel.
    // With a higher priority than the commands, the copy would displace a long one.
    if (is_preempting && link.endpoint.has_queued_datagrams() &&
        ordered_subchannels_.insert(link_options.subchannel).second) {
      send_requests(&link, link_options.subchannel, options.priority);
    }
    result = link.endpoint.send_batch(payloads, link_options);
    if (result) {
      commands_.add_commands(link, *result, batch.size(), options);
      route_.record_batch(link, *result, batch, options);
    }
  }
  monitor_.count_offered(Direction::commands, batch.size());
  monitor_.set_command_lifetime(options.lifetime);
  if (!result) {
    monitor_.count_missed(Direction::commands, batch.size());
    attribute_refusal(result.error().reason, batch.size());
  }
  return result;
}

SendResult TakeoverClient::refuse_commands(Batch batch, RefusalReason reason) const {
  get_main_link().endpoint.record_event(make_refusal_record(reason, batch.size()));
  return tl::unexpected{Refusal{reason}};
}

void TakeoverClient::announce_readers() {
  const ChannelSet channels = host_.get_read_channels(PeerId{});
  if ((channels & ~std::exchange(read_channels_, channels)).any()) {
    ++reader_version_;
    send_requests();
  }
}

void TakeoverClient::release_lease(TimePoint now) {
  lease_.release_lease(std::max(now, commands_.get_latest_deadline()));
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

void TakeoverClient::attribute_refusal(RefusalReason reason, std::uint64_t count) {
  is_blocked_ = is_blocked_ || reason == RefusalReason::would_block;
  monitor_.attribute_misses({Direction::commands,
                             to_miss_cause(reason, MissCause::operator_link_full),
                             static_cast<std::uint32_t>(count)});
}

void TakeoverClient::count_stream(const StreamCounts& counts) {
  if (lease_.is_holder()) {
    monitor_.count_stream(counts);
  }
}

void TakeoverClient::unblock_senders() {
  if (std::exchange(is_blocked_, false)) {
    events_.write_event(Writable{});
  }
}

void TakeoverClient::send_requests(const Link* only_link, std::uint16_t subchannel,
                                   Priority priority) {
  if (subchannel == 0) {
    ordered_subchannels_.clear();
  }
  auto request = lease_.get_request();
  if (!request) {
    return;
  }
  request->instance = selector_.get_selected_instance().value_or(InstanceId{});
  const TimePoint now = links_.front().endpoint.get_time();
  if (lease_.is_waiting() && selector_.has_duplicate(now)) {
    request->action = LeaseAction::query;
  }
  request->command_count = commands_.get_command_count();
  request->state.expired_command_count = commands_.count_expired_commands(now);
  request->state.robot_epoch =
      events_.get_epoch() != 0 && move_deadline_ == kNever ? robot_epoch_ : Epoch{};
  request->state.progress = commands_.collect_progress(now);
  request->health = reporter_.get_health();
  request->read_channels = list_channels(host_.get_read_channels(PeerId{}));
  request->state.reader_version = reader_version_;
  for (const Link& link : links_) {
    if (only_link == nullptr || &link == only_link) {
      request->operator_rtt = std::chrono::ceil<Milliseconds>(link.measure_rtt());
      request->state.is_searching = is_searching(now, link);
      request->is_command_route = route_.is_in_use(link);
      request->state.has_queued_commands = link.endpoint.has_queued_datagrams();
      link.send_message(*request, subchannel, priority);
    }
  }
}

std::string TakeoverClient::check_route(TimePoint now) const {
  if (selector_.has_duplicate(now)) {
    return "two running robots use its key or name; give each robot its own key";
  }
  if (robot_link_ == nullptr) {
    return incompatibility_.empty() ? describe_silence(links_) : incompatibility_;
  }
  if (selector_.is_ambiguous()) {
    return "two processes have recently answered to its name, as after a restart of its daemon";
  }
  for (const Link& link : links_) {
    if (link.awaits_answer(now)) {
      return fmt::format("gateway {} has not had the time to answer yet", link.name);
    }
  }
  const Milliseconds base_age = monitor_.get_health().base_age;
  return config_.max_lifetime < base_age ? describe_distance(base_age) : "";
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

}  // namespace mpdgram::takeover
