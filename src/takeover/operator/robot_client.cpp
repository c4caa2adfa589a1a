#include "takeover/operator/robot_client.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

using namespace std::chrono_literals;

constexpr Duration kObserverInterval = 500ms;
/// The robot answers each request, so these are several consecutive losses.
constexpr Duration kSilenceTimeout = 400ms;
constexpr Duration kObserverSilenceTimeout = 1600ms;
/// A robot that prepares a move has lost its gateway if its silence exceeds the longest recent one
/// by this margin. Otherwise it may only have missed some feedback.
constexpr Duration kFailoverMargin = 25ms;
/// The robot sends its driver at least one status per tick, so any longer interval is an outage.
constexpr Duration kMaxArrivalInterval = 105ms;
/// The longest recent interval shrinks by the elapsed time divided by this.
constexpr int kIntervalDecayDivisor = 16;
/// After this silence, the lifetime of the requests may be too short for the distance.
constexpr Duration kDistanceTimeout = 1s;
/// After this silence of a robot or of its unreachable gateway, the operator searches.
constexpr Duration kSearchDelay = 250ms;
/// After an outage of the operator's own links, all gateways are reachable this soon after the
/// first.
constexpr Duration kLinkRecoveryTime = 1500ms;
/// The limit while every gateway is reachable. It is longer than a robot with the default lease
/// looks for its operator.
constexpr Duration kMaxSearchDuration = 15s;
/// A link without traffic for this long knows less of the operator's paths than a busy one.
constexpr Duration kLinkIdleTimeout = 2s;
/// In this time, the requests of a search update the round trips of the otherwise idle links.
constexpr Duration kSlowRouteTimeout = 1s;
/// A faster link has less than half of the round trip that remains without this margin.
constexpr Duration kMinRttGain = 20ms;
/// A blocking reason is logged once it has lasted longer than an ordinary acquisition or failover.
constexpr Duration kReasonLogDelay = 1s;
constexpr Duration kReasonLogInterval = 5s;
constexpr std::string_view kDuplicateReason =
    "two running robots use its key or name; give each robot its own key";

}  // namespace

SendResult StationContext::refuse_commands(Batch batch, RefusalReason reason) const {
  if (reason == RefusalReason::not_lease_holder) {
    host.count_drops(HostDropReason::not_lease_holder, batch.size());
  }
  endpoint.record_event(std::nullopt, make_refusal_record(reason, batch.size()));
  return tl::unexpected{Refusal{reason}};
}

RobotClient::RobotClient(StationContext& context, PeerId peer, std::string_view name)
    : context_(context),
      events_(context.host, peer, std::string{name}),
      view_(context.host, get_name(), [this](const auto& change) { events_.write_event(change); }),
      stream_(get_name(), std::bind_front(&RobotClient::write_delivery, this),
              [this](Direction direction, std::uint64_t count, std::uint64_t miss_count) {
                if (direction == Direction::uplink && is_holder()) {
                  monitor_.count_datagrams(direction, miss_count, miss_count);
                }
                events_.write_gap(count);
              }),
      reason_log_time_(context.endpoint.get_time() + kReasonLogDelay),
      last_arrival_time_(context.endpoint.get_time()),
      reporter_(context.host, get_name()) {}

void RobotClient::acquire_lease(LeaseId lease_id) {
  if (takeovers_.empty() || takeovers_.back().lease.is_ending()) {
    const TimePoint now = context_.endpoint.get_time();
    takeovers_.push_back(
        {{context_.host, lease_id, view_, now + context_.config.acquire_timeout, failure_},
         {context_.host, lease_id, events_}});
    start_subscription();
    stream_.exclude_lease(lease_id);
    failure_.clear();
    logged_reason_.clear();
    has_waited_for_holder_ = is_lease_forbidden_ = false;
    if (events_.get_epoch() != 0) {
      start_epoch();
    }
  }
  update_access(true);
  if (find_takeover()->lease.is_querying()) {
    send_requests();
  }
}

void RobotClient::release_lease() {
  for (Takeover& takeover : takeovers_) {
    takeover.lease.release_lease(context_.endpoint.get_time(),
                                 takeover.commands.get_latest_deadline());
  }
  update_access(true);
  send_requests();
}

void RobotClient::set_observing(bool is_observing) {
  if (is_observing) {
    start_subscription();
  }
  if (std::exchange(is_observing_, is_observing) != is_observing) {
    locator_.refresh_requests();
  }
  failure_.clear();
  update_access(true);
  send_requests();
}

RobotClient::Takeover* RobotClient::find_takeover() const {
  const auto takeover = std::ranges::find_if(
      takeovers_, [](const Takeover& entry) { return !entry.lease.is_finished(); });
  return takeover != takeovers_.end() ? &*takeover : nullptr;
}

RobotClient::Takeover* RobotClient::find_requesting_takeover() const {
  const auto takeover = std::ranges::find_if(
      takeovers_, [](const Takeover& entry) { return entry.lease.needs_requests(); });
  return takeover != takeovers_.end() ? &*takeover : nullptr;
}

bool RobotClient::has_takeover() const {
  return std::ranges::any_of(takeovers_, [](const Takeover& takeover) {
    return !takeover.lease.is_finished() || takeover.commands.has_pending_outcomes();
  });
}

bool RobotClient::delays_exit() const {
  return std::ranges::any_of(takeovers_, [this](const Takeover& takeover) {
    return takeover.commands.has_commands() &&
           takeover.lease.delays_exit(context_.endpoint.get_time());
  });
}

void RobotClient::abandon_closures() {
  for (Takeover& takeover : takeovers_) {
    takeover.lease.abandon_closure();
  }
}

bool RobotClient::is_holder() const {
  const Takeover* const takeover = find_takeover();
  return takeover != nullptr && takeover->lease.is_holder();
}

void RobotClient::handle_datagram(const Link& link, const Delivery& delivery,
                                  const RelayedDatagram& datagram) {
  if (events_.get_epoch() != 0 && datagram.stream == stream_.get_id()) {
    const TimePoint now = context_.endpoint.get_time();
    if (&link == robot_link_ && datagram.command_term == 0) {
      record_arrival(now);
    }
    const Direction direction =
        datagram.command_term == 0 ? Direction::uplink : Direction::commands;
    if (const ChannelSet channels = get_read_channels(direction);
        !channels[datagram.header.channel]) {
      stream_.unsubscribe_channels(direction, ~channels);
      return;
    }
    stream_.handle_datagram(now, delivery, datagram);
    context_.timeout = std::min(context_.timeout, stream_.get_next_timeout());
  }
}

void RobotClient::handle_message(Link& link, TimePoint /*send_time*/, const GatewayAnswer& answer) {
  const TimePoint now = context_.endpoint.get_time();
  link.is_supervisor = answer.is_supervisor;
  const bool was_searching = is_searching_at(now, link);
  link.answer_time = now;
  if (!was_searching && is_searching_at(now, link)) {
    send_request(link, control_options_);
  }
  if (answer.progress == RequestProgress::not_permitted && &link == robot_link_) {
    // A grant that permits the takeover may be on its way, so that one waits until its timeout.
    is_lease_forbidden_ = link.get_status().has_grant;
    if (Takeover* const takeover = find_takeover();
        takeover != nullptr && !(is_lease_forbidden_ && takeover->lease.is_waiting())) {
      takeover->lease.fail_takeover(describe_progress(answer.progress, link));
    }
    abandon_closures();
    if (answer.is_outside_grant) {
      locator_.record_answer(now, link, answer.progress);
      end_connection({ResetReason::revoked});
    }
  } else if (locator_.record_answer(now, link, answer.progress)) {
    if (get_holder_name().empty()) {  // Only a driven robot keeps a standby without moving.
      prepare_idle_link(link);
    }
    send_requests(kTickInterval);
  }
  if (answer.progress == RequestProgress::standby && is_robot_silent(now)) {
    set_route(link, false);
  }
  update_access();
}

void RobotClient::handle_new_grant(const Link& link) {
  is_lease_forbidden_ = false;
  locator_.forget_answers(&link);
  send_requests(kObserverInterval);
}

void RobotClient::handle_message(Link& link, TimePoint send_time, const RelayedMessage& relayed) {
  auto message = decode_control_message(relayed.message);
  if (!message) {
    return;
  }
  if (const auto* unsupported = std::get_if<Unsupported>(&*message)) {
    locator_.record_status(link);
    incompatibility_ = describe_unsupported(*unsupported, "the robot");
  } else if (auto* status = std::get_if<LeaseStatus>(&*message)) {
    handle_status(link, send_time, relayed.epoch, *status);
  } else if (const auto* report = std::get_if<DropReport>(&*message);
             report != nullptr && events_.get_epoch() != 0 && relayed.epoch >= first_epoch_) {
    // These misses are in neither a gap nor the count of a status.
    const bool is_uplink = report->direction == Direction::uplink;
    monitor_.count_datagrams(report->direction, is_uplink ? report->count : 0, report->count);
    handle_drop_report(*report, get_name());
  }
}

void RobotClient::handle_status(Link& link, TimePoint send_time, Epoch epoch, LeaseStatus& status) {
  const TimePoint now = context_.endpoint.get_time();
  Takeover* const takeover = find_requesting_takeover();
  if (takeover != nullptr) {
    takeover->lease.restore_lease_id(status);
  }
  if (has_access() || events_.get_epoch() != 0) {
    if (follow_robot(link, send_time, epoch, status)) {
      apply_status(now, send_time, status);
    }
    update_access();
  } else if (takeover != nullptr) {  // The applications learn nothing more of this robot.
    locator_.record_status(link);
    if (status.identity.instance == selector_.get_selected_instance()) {
      takeover->lease.handle_status(now, send_time, status);
    } else {
      abandon_closures();
    }
  }
}

bool RobotClient::follow_robot(Link& link, TimePoint send_time, Epoch epoch,
                               const LeaseStatus& status) {
  const TimePoint now = context_.endpoint.get_time();
  Takeover* const takeover = find_takeover();
  const bool is_bound = takeover != nullptr && !takeover->lease.is_querying();
  const bool is_own = is_bound && takeover->lease.is_own(status);
  const bool is_late_answer = locator_.record_status(link);
  if (selector_.record_status(now, send_time, status, is_bound, is_own)) {
    // A restarted robot that has lost its disk and its clock can have an epoch that is not new.
    end_connection({ResetReason::superseded});
    robot_epoch_ = ended_epoch_ = 0;
    abandon_closures();
  }
  const bool is_selected = status.identity.instance == selector_.get_selected_instance();
  if (is_bound && is_late_answer && !is_selected) {
    takeover->late_instance = status.identity.instance;
  }
  // The takeover would not have started with that answer, unless it is of the robot's successor.
  if (is_bound && takeover->late_instance && selector_.is_duplicate(*takeover->late_instance)) {
    takeover->lease.fail_takeover(kDuplicateReason);
  }
  if (!is_selected || epoch < robot_epoch_ || epoch <= ended_epoch_) {
    return false;
  }
  if (std::exchange(first_epoch_, status.first_epoch) != status.first_epoch) {
    end_connection({ResetReason::superseded});
  }
  const bool is_connected = events_.get_epoch() != 0;
  if (std::exchange(robot_epoch_, epoch) != epoch) {
    move_deadline_ = kNever;
    if (is_connected && is_holder()) {
      inherit_paths(link, *robot_link_);
    } else {
      prepare_idle_link(link);
    }
  }
  robot_link_ = &link;
  if (!is_connected) {
    start_epoch();
  }
  update_stream(now, status, is_own);
  record_arrival(now);
  return true;
}

void RobotClient::inherit_paths(const Link& link, const Link& source) {
  if (&link != &source && source.is_reachable) {
    context_.endpoint.inherit_paths(link.id, source.id);
  }
}

void RobotClient::prepare_idle_link(const Link& link) {
  const TimePoint idle_start = context_.endpoint.get_time() - kLinkIdleTimeout;
  const Link& source = *std::ranges::max_element(context_.links, {}, &Link::traffic_time);
  if (link.traffic_time < idle_start && source.traffic_time >= idle_start) {
    inherit_paths(link, source);
  }
}

void RobotClient::start_epoch() {
  StationConfig& config = context_.config;
  config.latest_epoch =
      std::max(config.follows_robot_epochs ? robot_epoch_ : Epoch{}, config.latest_epoch + 1);
  config.store_epoch(config.latest_epoch);
  events_.write_connected(config.latest_epoch);
  unblock_senders();
}

void RobotClient::start_subscription() {
  if (!is_stream_expected_) {
    stream_.unsubscribe_channels(Direction::uplink, ~ChannelSet{});
  }
  if (!is_observing_) {
    stream_.unsubscribe_channels(Direction::commands, ~ChannelSet{});
  }
}

void RobotClient::update_stream(TimePoint now, const LeaseStatus& status, bool is_own) {
  // An operator that waits for another holder gets one gap for that time, once it holds.
  const bool is_reading = is_observing_ || is_own;
  const bool is_expected = is_reading || (has_waited_for_holder_ && find_takeover() != nullptr);
  const ChannelSet channels = get_read_channels(Direction::uplink);
  const ChannelSet command_channels = get_read_channels(Direction::commands);
  stream_.unsubscribe_channels(Direction::uplink, ~channels);
  stream_.unsubscribe_channels(Direction::commands, ~command_channels);
  if (!std::exchange(is_stream_expected_, is_expected) || is_reading || !is_expected) {
    stream_.handle_status(now, status, is_expected ? channels : ChannelSet{},
                          is_observing_ ? command_channels : ChannelSet{}, is_own);
  }
}

void RobotClient::apply_status(TimePoint now, TimePoint send_time, LeaseStatus status) {
  // The robot may have obeyed others since the previous status, or this one, ran out.
  view_.expire_lease(now);
  if (send_time + status.remaining_time <= now) {
    status.remaining_time = {};
  }
  const bool has_new_term = std::exchange(term_, status.term) != status.term;
  const bool was_holder = is_holder();
  Takeover* const takeover = find_requesting_takeover();
  if (takeover != nullptr) {
    takeover->lease.handle_status(now, send_time, status);
    has_waited_for_holder_ |= takeover->lease.is_waiting() && status.is_held() &&
                              (status.is_supervisor || !robot_link_->is_supervisor);
  }
  view_.apply_status(send_time, status);
  monitor_.record_status(status, now - send_time, is_holder());
  if (is_holder() != was_holder) {
    locator_.refresh_requests();  // A parked renewal lets a failover skip a round trip.
  } else if (has_new_term && takeover != nullptr && takeover->lease.is_acquiring()) {
    send_requests();
  }
  if (status.link_quality) {
    status.link_quality->operator_rtt = robot_link_->get_status().rtt;
    events_.write_event(*status.link_quality);
  }
}

void RobotClient::handle_message(Link& link, TimePoint /*send_time*/, const RelayedReset& reset) {
  // A copy of the robot at another gateway can have the same epoch.
  if (&link != robot_link_ || reset.epoch != robot_epoch_ || move_deadline_ != kNever) {
    return;
  }
  if (reset.reset.is_planned_move) {
    move_deadline_ = context_.endpoint.get_time() + kMaxLifetime;
  } else {
    if (reset.reset.reason == ResetReason::revoked) {
      selector_.record_revocation();
    }
    ended_epoch_ = reset.epoch;
    end_connection(reset.reset);
    update_access();
  }
}

/// A Reset may have to stop a robot, so the open outcomes of its link are `unknown` at once.
void RobotClient::end_connection(const Reset& reset) {
  move_deadline_ = kNever;
  if (events_.get_epoch() != 0) {
    stream_.release_datagrams(context_.endpoint.get_time(), kNever);
    monitor_.record_reset();
    for (Takeover& takeover : takeovers_) {
      takeover.commands.abandon_commands(*robot_link_);
    }
    events_.write_reset(reset);
    is_move_planned_ = false;
  }
}

void RobotClient::set_route(Link& link, bool is_planned_move) {
  if (route_.get_link() == &link) {
    return;
  }
  const bool had_route = route_.get_link() != nullptr;
  route_.set_link(link, is_planned_move);
  if (Takeover* const takeover = find_takeover(); takeover != nullptr && !is_planned_move) {
    takeover->commands.abandon_other_links(link);
  }
  (void)route_.release_previous_link();
  if (had_route) {
    send_requests();
  }
  unblock_senders();
}

/// The request that follows tells the old gateway that the last command has passed.
void RobotClient::update_route() {
  if (route_.release_previous_link()) {
    send_requests();
  }
}

void RobotClient::record_arrival(TimePoint now) {
  set_route(*robot_link_, std::exchange(is_move_planned_, true));
  update_route();
  silence_time_ = now + (find_takeover() != nullptr ? kSilenceTimeout : kObserverSilenceTimeout);
  events_.set_reachability(true);
  const Duration interval =
      std::min(now - std::exchange(last_arrival_time_, now), kMaxArrivalInterval);
  longest_arrival_interval_ =
      std::max(interval, longest_arrival_interval_ - interval / kIntervalDecayDivisor);
}

/// Commands that follow a false alarm are lost. So the silence must be longer while the robot's
/// gateway still answers, because the recent intervals underestimate those of irregular traffic.
/// If those are long, the robot moves before its silence can be told from a few losses.
bool RobotClient::is_robot_silent(TimePoint now) const {
  if (robot_link_ == nullptr) {
    return false;
  }
  const int interval_count = robot_link_->get_status().is_responsive ? 2 : 1;
  return interval_count * longest_arrival_interval_ <= kMaxArrivalInterval &&
         now - (interval_count * longest_arrival_interval_) - kFailoverMargin > last_arrival_time_;
}

bool RobotClient::has_reachable_gateway() const {
  return events_.get_epoch() != 0 && move_deadline_ == kNever && robot_link_->is_reachable;
}

/// A gateway keeps a dead connection for seconds, so a silent robot may already be at another one.
/// The datagrams of a gateway that no longer receives may keep arriving.
TimePoint RobotClient::get_search_start(TimePoint now) const {
  const Takeover* const takeover = find_takeover();
  if (takeover == nullptr) {
    return kNever;
  }
  TimePoint start = kNever;
  // Loss on the operator's own links makes any gateway unreachable briefly.
  for (const Link& link : context_.links) {
    if (!link.is_reachable) {
      const bool has_robot = &link == robot_link_ && events_.get_epoch() != 0;
      start = std::min(start,
                       std::max(link.reachability_time + kSearchDelay,
                                has_robot ? kDistantPast : last_arrival_time_ + 2 * kSearchDelay));
    }
  }
  if (takeover->lease.is_querying() || has_reachable_gateway() ||
      now >= last_arrival_time_ + kMaxSearchDuration) {
    return start;
  }
  return std::min(start, last_arrival_time_ + kSearchDelay);
}

bool RobotClient::is_faster_link(const Link& link) const {
  return link.is_reachable &&
         2 * link.get_status().rtt + kMinRttGain < robot_link_->get_status().rtt;
}

bool RobotClient::has_faster_link() const {
  return std::ranges::any_of(context_.links, std::bind_front(&RobotClient::is_faster_link, this));
}

bool RobotClient::is_searching(TimePoint now) const {
  return now >= std::min(get_search_start(now), slow_route_time_);
}

/// Another gateway must have answered during the fault, which the operator's own links may cause.
bool RobotClient::is_searching_at(TimePoint now, const Link& link) const {
  if (now - kSlowRouteTimeout >= slow_route_time_ && has_reachable_gateway()) {
    return &link == robot_link_ ? has_faster_link() : is_faster_link(link);
  }
  const TimePoint start = get_search_start(now);
  if (&link == robot_link_) {
    return now >= start;
  }
  return link.is_reachable && link.answer_time > start &&
         (robot_link_ == nullptr || now > link.reachability_time + kLinkRecoveryTime);
}

void RobotClient::write_delivery(Direction direction, Delivery delivery) {
  if (!get_read_channels(direction)[delivery.channel]) {
    return;
  }
  if (direction == Direction::commands) {
    delivery.channel += context_.config.command_channel_offset;
  } else if (is_holder()) {
    monitor_.count_datagrams(Direction::uplink, 1, 0);
    delivery.receipt.set_drop_tally(unconsumed_datagrams_);
  }
  events_.write_delivery(std::move(delivery));
}

void RobotClient::handle_drop_report(const DropReport& report, std::string_view reporter_name) {
  monitor_.attribute_misses(report);
  context_.host.count_drops(HostDropReason::relay_refused, report.count);
  const TakeoverHealth health = monitor_.get_health();
  if (health.get_direction(report.direction).miss_percent == 0 && events_.is_reachable() &&
      events_.get_epoch() != 0) {
    context_.host.log_message(
        LogLevel::warning, "{}: dropped {}", reporter_name,
        describe_drops(report.direction, report.cause, report.count, health.base_age));
  }
}

void RobotClient::handle_event(const Link& link, const Event& event) {
  const auto* const report = std::get_if<OutcomeReport>(&event.detail);
  for (Takeover& takeover : takeovers_) {
    const std::uint64_t count = takeover.commands.handle_feedback(link, event);
    if (report != nullptr && report->outcome == Outcome::refused && count > 0) {
      attribute_refusal(report->refusal_reason, count);
    }
  }
  if (report != nullptr) {
    route_.handle_report(link, *report);
  } else if (std::holds_alternative<Connected>(event.detail)) {
    locator_.forget_answers(&link);
    send_requests(kObserverInterval);
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    const bool is_closed =
        find_takeover() == nullptr && std::ranges::none_of(context_.links, &Link::is_connected);
    if (is_closed || (&link == robot_link_ && move_deadline_ == kNever)) {
      end_connection({reset->reason});
      update_access();
    }
    for (Takeover& takeover : takeovers_) {
      // No tick follows the last reset.
      takeover.commands.record_pending_commands(link, takeover.lease.is_finished());
    }
  } else if (std::holds_alternative<Writable>(event.detail)) {
    unblock_senders();
  } else if (&link == robot_link_ && !link.is_reachable) {
    send_requests(kTickInterval);  // The search begins.
  }
}

void RobotClient::update_lease(TimePoint now, LeaseClient& lease,
                               std::string_view blocking_reason) {
  lease.handle_tick(now, blocking_reason);
  if (context_.grant_refusal != GrantError::none && !lease.is_ending()) {
    lease.fail_takeover(describe_grant_error(context_.grant_refusal));
  } else if (selector_.is_replaced() && !lease.is_querying()) {
    lease.fail_takeover(
        fmt::format("another robot answers as {}: its host has rebooted, or its key was copied "
                    "or reassigned in the robots file",
                    get_name()));
  }
}

bool RobotClient::handle_tick(TimePoint now) {
  if (now > silence_time_ && events_.is_reachable()) {
    events_.set_reachability(false);
    locator_.forget_answers();  // A gateway may have lost the parked request.
  }
  if (now >= move_deadline_) {
    ended_epoch_ = robot_epoch_;
    end_connection({ResetReason::drained});
  }
  view_.expire_lease(now);
  const std::string reason = describe_blocking_reason(now);
  if (Takeover* const takeover = find_takeover()) {
    update_lease(now, takeover->lease, reason);
  }
  if (reason.empty()) {
    logged_reason_.clear();
    reason_log_time_ = now + kReasonLogDelay;
  } else if (now >= reason_log_time_ && (reason != logged_reason_ || find_takeover() != nullptr)) {
    context_.host.log_message(LogLevel::warning, "{}: waiting: {}", get_name(), reason);
    logged_reason_ = reason;
    reason_log_time_ = now + kReasonLogInterval;
  }
  (void)route_.release_previous_link();
  update_health(now);
  update_access();
  takeovers_.remove_if([&](Takeover& takeover) {
    takeover.lease.expire_closure(now);
    takeover.commands.remove_old_commands(now);
    takeover.commands.record_pending_commands(
        robot_link_ != nullptr ? *robot_link_ : context_.links.front(),
        takeover.lease.is_finished());
    return !takeover.lease.needs_requests() && !takeover.commands.has_pending_outcomes();
  });
  if (!has_access()) {
    end_access();
  }
  if (is_observing_ || !takeovers_.empty()) {
    const bool is_urgent = find_takeover() != nullptr || move_deadline_ != kNever || delays_exit();
    send_requests(is_urgent ? kTickInterval : kObserverInterval);
    return true;
  }
  for (const Link& link : context_.links) {
    link.send_message(LeaseRequest{.name = get_name()}, control_options_);  // Ends the parking.
  }
  return false;
}

void RobotClient::end_access() {
  end_connection({ResetReason::closed});
  view_.forget_lease();
  is_stream_expected_ = false;
}

void RobotClient::handle_timeout(TimePoint now) {
  stream_.release_datagrams(now, now);
  context_.timeout = std::min(context_.timeout, stream_.get_next_timeout());
  update_access();
}

void RobotClient::update_health(TimePoint now) {
  const auto unconsumed_count = static_cast<std::uint32_t>(unconsumed_datagrams_.take_count());
  monitor_.count_datagrams(Direction::uplink, 0, unconsumed_count);
  monitor_.attribute_misses({Direction::uplink, MissCause::not_consumed, unconsumed_count});
  monitor_.start_interval();
  TakeoverHealth health = monitor_.get_health();
  control_options_ = make_control_options(
      now - kDistanceTimeout > last_arrival_time_ ? kMaxLifetime : 2 * health.base_age);
  health = find_takeover() != nullptr ? health : TakeoverHealth{};
  const bool is_route_slow = is_holder() && robot_link_ != nullptr &&
                             monitor_.is_operator_leg_too_slow(robot_link_->get_status().rtt) &&
                             has_faster_link();
  slow_route_time_ = is_route_slow ? std::min(slow_route_time_, now) : kNever;
  health.has_duplicate = selector_.has_duplicate(now);
  reporter_.update_health(now, health, is_holder());
  if (find_takeover() != nullptr && robot_link_ != nullptr) {
    context_.endpoint.set_relay_delay(
        std::max(monitor_.get_command_age() - robot_link_->get_status().rtt, Duration{}));
  }
}

void RobotClient::update_access(bool is_forced) {
  const TimePoint now = context_.endpoint.get_time();
  Takeover* const takeover = find_takeover();
  const auto get_state = [](bool is_requested, bool is_active) {
    const AccessState state = is_active ? AccessState::active : AccessState::pending;
    return is_requested ? state : AccessState::none;
  };
  AccessChange access{get_state(takeover != nullptr, is_holder()),
                      get_state(is_observing_, events_.get_epoch() != 0 && events_.is_reachable()),
                      failure_};
  if (access.error.empty() &&
      (access.lease == AccessState::pending || access.observation == AccessState::pending)) {
    access.error = logged_reason_;
  }
  if (std::exchange(access_, access) != access || is_forced) {
    events_.write_event(access);
  }
  if (takeover == nullptr || !takeover->lease.is_querying() ||
      takeover != find_requesting_takeover()) {
    return;
  }
  if (const TimePoint lookup_end = locator_.get_lookup_end(); now < lookup_end) {
    context_.timeout = std::min(context_.timeout, lookup_end);
  } else if (events_.is_reachable() && check_route(now).empty()) {
    takeover->lease.start_acquiring();
    route_.start_takeover();
    locator_.skip_silent_links();
    send_requests();
  }
}

SendResult RobotClient::send_commands(Batch batch, const SendOptions& options) {
  Takeover* const takeover = find_takeover();
  // A supervisor's commands follow its request at once, so the robot is never without commands.
  const bool is_preempting = takeover != nullptr && takeover->lease.is_acquiring() &&
                             robot_link_->is_supervisor && !robot_link_->has_outdated_grant() &&
                             !view_.is_held_by_supervisor();
  if (!is_holder() && !is_preempting) {
    // A viewer sends on its channel to ask for a keyframe.
    if (is_observing_ && get_read_channels(Direction::uplink)[options.channel]) {
      ++reader_version_;
      send_requests(kTickInterval);
    }
    return context_.refuse_commands(batch, RefusalReason::not_lease_holder);
  }
  update_route();
  SendResult result;
  if (is_too_large(batch)) {
    result = context_.refuse_commands(batch, RefusalReason::too_large);
  } else if (is_route_grant_outdated() && context_.may_drive_robot &&
             !context_.may_drive_robot(get_name())) {
    return context_.refuse_commands(batch, RefusalReason::not_lease_holder);
  } else {
    Link& link = route_.select_link(batch, options);
    link.traffic_time = context_.endpoint.get_time();
    // A command could pass the queued request, but not a copy of it on its own subchannel.
    // With a higher priority than the commands, the copy would displace a long one.
    SendOptions copy_options = control_options_;
    copy_options.subchannel = get_substream_id(options.channel, options.subchannel);
    copy_options.priority = options.priority;
    if (is_preempting && link.has_queued_datagrams() &&
        ordered_subchannels_.insert(copy_options.subchannel).second) {
      send_request(link, copy_options);
    }
    if (!takeover->commands.has_commands()) {
      takeover->lease.start_commands(selector_.get_selected_instance().value_or(InstanceId{}));
    }
    result = takeover->commands.send_commands(link, batch, options);
    if (result) {
      route_.record_batch(link, *result, batch, options);
    }
  }
  monitor_.count_datagrams(Direction::commands, batch.size(), result ? 0 : batch.size());
  monitor_.set_command_lifetime(options.lifetime);
  if (!result) {
    attribute_refusal(result.error().reason, batch.size());
  }
  return result;
}

bool RobotClient::is_route_grant_outdated() const {
  return std::ranges::any_of(context_.links, [this](const Link& link) {
    return route_.is_in_use(link) && link.has_outdated_grant();
  });
}

DatagramPosition RobotClient::get_next_command_position() const {
  const Takeover* const takeover = find_takeover();
  return {events_.get_epoch(),
          takeover != nullptr ? takeover->commands.get_next_sequence() : SequenceNumber{}};
}

void RobotClient::announce_readers() {
  const ChannelSet channels = context_.host.get_read_channels(events_.get_peer());
  if ((channels & ~std::exchange(read_channels_, channels)).any()) {
    locator_.refresh_requests();
    send_requests();
  }
}

ChannelSet RobotClient::get_read_channels(Direction direction) const {
  const ChannelSet channels =
      context_.host.get_read_channels(events_.get_peer()).reset(kControlChannel);
  const ChannelId offset = context_.config.command_channel_offset;
  return direction == Direction::commands ? channels >> offset
                                          : channels & ~(~ChannelSet{} << offset);
}

void RobotClient::attribute_refusal(RefusalReason reason, std::uint64_t count) {
  is_blocked_ = is_blocked_ || reason == RefusalReason::would_block;
  monitor_.attribute_misses({Direction::commands,
                             to_miss_cause(reason, MissCause::operator_link_full),
                             static_cast<std::uint32_t>(count)});
}

void RobotClient::unblock_senders() {
  if (std::exchange(is_blocked_, false)) {
    events_.write_event(Writable{});
  }
}

void RobotClient::send_requests(Duration interval) {
  if (!is_observing_ && find_requesting_takeover() == nullptr) {
    return;
  }
  const TimePoint now = context_.endpoint.get_time();
  using enum RobotLocator::Urgency;
  const auto access_urgency = find_requesting_takeover() != nullptr ? takeover : observation;
  const auto urgency = is_searching(now) ? search : access_urgency;
  for (const Link& link : context_.links) {
    if (locator_.take_request(now, link, interval, urgency)) {
      ordered_subchannels_.clear();
      send_request(link, control_options_);
    }
  }
}

void RobotClient::send_request(const Link& link, const SendOptions& options) {
  const TimePoint now = context_.endpoint.get_time();
  LeaseRequest request{
      .instance = selector_.get_selected_instance().value_or(InstanceId{}),
      .term = term_,
      .is_command_route = route_.is_in_use(link),
      .operator_rtt = std::chrono::ceil<Milliseconds>(link.get_status().rtt),
      .health = reporter_.get_health(),
      .operator_rate = {.bits_per_second = context_.max_bits_per_second},
      .name = get_name(),
      .read_channels = list_channels(get_read_channels(Direction::uplink)),
      .state = {.robot_epoch =
                    events_.get_epoch() != 0 && move_deadline_ == kNever ? robot_epoch_ : Epoch{},
                .reader_version = reader_version_,
                .has_queued_commands = link.has_queued_datagrams(),
                .is_searching = is_searching_at(now, link)},
      .is_observing = is_observing_,
      .command_channels = list_channels(get_read_channels(Direction::commands))};
  if (Takeover* const takeover = find_requesting_takeover()) {
    const bool is_withheld =
        takeover->lease.is_waiting() && (selector_.has_duplicate(now) || link.has_outdated_grant());
    request.action = is_withheld ? LeaseAction::query : takeover->lease.get_action();
    request.state.summary =
        takeover->lease.make_summary(now, takeover->commands.get_latest_deadline());
    takeover->commands.describe_commands(now, request);
  }
  link.send_message(request, options);
}

std::string RobotClient::check_route(TimePoint now) const {
  if (selector_.has_duplicate(now)) {
    return std::string{kDuplicateReason};
  }
  if (events_.get_epoch() == 0) {
    const std::string& text =
        incompatibility_.empty() ? context_.incompatibility : incompatibility_;
    return text.empty() ? locator_.describe_silence() : text;
  }
  if (selector_.is_ambiguous()) {
    return "two processes have recently answered to its name, as after a restart of its daemon";
  }
  const Milliseconds base_age = monitor_.get_health().base_age;
  return context_.config.max_lifetime < base_age ? describe_distance(base_age) : "";
}

std::string RobotClient::describe_blocking_reason(TimePoint now) const {
  const Takeover* const takeover = find_takeover();
  if (context_.grant_refusal != GrantError::none && (takeover != nullptr || is_observing_)) {
    return std::string{describe_grant_error(context_.grant_refusal)};
  }
  if (is_lease_forbidden_ && takeover != nullptr && takeover->lease.is_waiting()) {
    return std::string{kGrantScopeReason};
  }
  if (takeover != nullptr ? takeover->lease.is_waiting()
                          : is_observing_ && events_.get_epoch() == 0) {
    if (std::string reason = check_route(now); !reason.empty()) {
      return reason;
    }
  }
  const bool has_other_holder =
      takeover != nullptr && takeover->lease.is_waiting() && !get_holder_name().empty();
  if (!events_.is_reachable() && (takeover != nullptr || is_observing_) && !has_other_holder) {
    return std::ranges::any_of(context_.links, &Link::is_connected) ? "it has stopped answering"
                                                                    : locator_.describe_silence();
  }
  if (takeover == nullptr || takeover->lease.is_holder()) {
    return {};
  }
  return get_holder_name().empty() ? "it has not confirmed the lease"
                                   : fmt::format("operator {} holds its lease", get_holder_name());
}

TakeoverDiagnosis RobotClient::get_diagnosis(TimePoint now) const {
  TakeoverDiagnosis diagnosis = reporter_.get_diagnosis(now);
  if (const std::string reason = describe_blocking_reason(now); !reason.empty()) {
    diagnosis.causes.push_back(fmt::format(
        "no {} of {}: {}", find_takeover() != nullptr ? "control" : "view", get_name(), reason));
    diagnosis.is_down = true;
  }
  return diagnosis;
}

}  // namespace mpdgram::takeover
