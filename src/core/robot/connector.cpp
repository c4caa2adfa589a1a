#include "core/robot/connector.h"

#include <utility>

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// The robots of one gateway all start to search at once. Jitter spreads their handshakes.
constexpr Duration kReconnectJitter = 40ms;
constexpr Duration kDrainJitter = 500ms;
/// A robot with no other gateway leaves a draining one after this time, by when the others have
/// moved. An operator's endpoint stays while datagrams arrive, because its robot is among them.
constexpr Duration kSoleGatewayDrainTime = kDrainJitter + 500ms;
constexpr Duration kDrainExtension = 500ms;
/// A connection that ends sooner than this defers its gateway, so that reconnects cannot spin.
constexpr Duration kMinConnectionDuration = 2s;
/// A draining gateway whose answer is this late is left without its permission.
constexpr Duration kDrainSilenceTolerance = 30ms;
/// A move that starts this soon after a silence may be late in its drain, so it awaits no observer.
constexpr Duration kSilenceMemory = 2s;
constexpr Duration kFailedGatewayDelay = 200ms;
/// A robot that has not reconnected by this time after a reset is in an outage, not in a move.
constexpr Duration kMaxReconnectTime = 500ms;
/// Held datagrams wait this long after Connected, so that a high-priority datagram with which the
/// application starts each connection precedes them.
constexpr Duration kConnectedReactionTime = 2ms;
/// A held batch can wait until its remaining lifetime is a round trip plus this margin.
constexpr Duration kReleaseMargin = 8ms;
/// With early probes, batches wait from this time before the slowest path can answer a probe.
/// An earlier start would delay them for too long when only the other paths have failed.
constexpr Duration kEarlyHoldTime = 45ms;
constexpr Duration kIdleTimeout = 5s;
/// The robots of a failed gateway measure their links later and at different times, because that
/// padding would add to their held batches in the surviving gateway's ingress queue.
constexpr Duration kMinPaddingDelay = 500ms;
constexpr Duration kPaddingJitter = 1500ms;
/// A shorter alarm does not make an operator search.
constexpr Duration kMinOutageDuration = 100ms;
constexpr Duration kAnswerMargin = 20ms;
/// Added to four round trips, in which the Ack of a handshake is sent at least three times.
constexpr Duration kOpeningMargin = 250ms;

bool is_sending(TimePoint now, const endpoint::Session& current) {
  return now - kIdleTimeout < current.get_latest_send_deadline();
}

/// Another gateway is presumably about as far away as the current one.
Duration get_answer_timeout(const endpoint::Session& current) {
  return current.get_connection().get_rtt_range().min + kAnswerMargin;
}

}  // namespace

Connector::Connector(TimePoint now, const RobotCoreConfig& config, const LocalPaths& paths,
                     endpoint::SessionTable& sessions, RingQueue<Event>& events,
                     RandomSource& random)
    : config_(config),
      paths_(paths),
      sessions_(sessions),
      random_(random),
      policy_(now),
      handover_(sessions),
      permanent_standby_(sessions),
      search_(config, paths, events, random),
      placement_(search_.get_robot_key(), search_.get_gateways(), paths, random),
      delay_monitor_(search_.get_robot_key(), search_.get_gateways(), paths, random),
      operator_locator_(search_.get_robot_key(), config.instance, search_.get_gateways(), paths,
                        random) {
  search_.start(now, {.cause = cause_, .pings_first = true});
}

std::optional<DropReason> Connector::handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                   const wire::PacketView& view) {
  if (handshake::decode_ping_reply(view)) {
    search_.handle_ping_reply(now, packet, view);
    placement_.handle_packet(now, packet, view);
    delay_monitor_.handle_packet(packet, view);
    if (const auto gateway = operator_locator_.handle_packet(now, packet, view)) {
      relocate_standby(now, *gateway);
    }
    return std::nullopt;
  }
  const auto setup = search_.handle_packet(now, packet, view);
  if (!setup) {
    return setup.error();
  }
  if (*setup && !sessions_.contains((*setup)->config.transfer.connection_id)) {
    open_session(now, **setup);
  }
  return std::nullopt;
}

void Connector::handle_path_change(TimePoint now, PathId path_id) {
  const LocalPath& path = paths_.at(path_id);
  sessions_.modify_sessions(
      now, [&](endpoint::Session& session) { apply_path(now, session, path_id, path); });
  policy_.handle_path_change(now, path_id);
  if (path.link_state == LinkState::up) {
    search_.handle_path_change(now);
    placement_.handle_path_change(now);
  }
}

void Connector::handle_timeout(TimePoint now) {
  if (now >= departure_time_) {
    departure_time_ = kNever;
    sessions_.modify_session(now, current_id_, [&](endpoint::Session& session) {
      const SequenceNumber count =
          session.get_connection().get_transfer().get_next_receive_sequence();
      if (session.is_driven() && std::exchange(departure_receive_count_, count) != count) {
        departure_time_ = now + kDrainExtension;
      } else {
        session.close(now, ResetReason::drained);
      }
    });
  }
  if (const endpoint::Session* current = sessions_.find_session(current_id_)) {
    operator_locator_.handle_timeout(now, *current);
  }
  update_state(now);
  improve_placement(now);
  leave_slow_gateway(now);
  if (search_.handle_timeout(now) || permanent_standby_.handle_timeout(now)) {
    probe_gateway(now);
  }
}

void Connector::improve_placement(TimePoint now) {
  if (is_stopped_ || now < placement_.get_next_timeout()) {
    return;
  }
  const auto advice = placement_.handle_timeout(now, *sessions_.find_session(current_id_));
  // An operator that cannot reach the better gateways has the last word.
  if (cause_ != SearchCause::none || operator_locator_.needs_standby()) {
    return;
  }
  if (advice == PlacementMonitor::Advice::move_nearer) {
    policy_.handle_move_request(now, {wire::MoveCause::distance});
  } else if (advice == PlacementMonitor::Advice::replace_standby) {
    permanent_standby_.abort_session(now);
  }
  update_state(now);
}

void Connector::leave_slow_gateway(TimePoint now) {
  if (is_stopped_ || now < delay_monitor_.get_next_timeout()) {
    return;
  }
  const auto gateway = delay_monitor_.handle_timeout(now, *sessions_.find_session(current_id_));
  if (gateway && !operator_locator_.needs_standby()) {
    policy_.handle_faster_gateway(now, *gateway);
    update_state(now);
  }
}

void Connector::update_state(TimePoint now) {
  if (is_stopped_) {
    return;
  }
  if (now >= hold_.end_time) {
    hold_ = {};
  }
  handover_.update_state(now);
  if (cause_ == SearchCause::migration_offer && !search_.is_active() && !standby_id_) {
    policy_.handle_declined_offer();
  }
  if (const SearchCause cause = determine_cause(now); cause != cause_) {
    change_cause(now, cause);
  }
  activation_time_ = kNever;
  follow_operator(now);
  update_permanent_standby(now);
  if (standby_id_) {
    update_standby(now);
  }
  placement_.observe_sessions(now, sessions_.find_session(current_id_),
                              permanent_standby_.find_session());
  delay_monitor_.observe_session(now, sessions_.find_session(current_id_));
}

void Connector::update_standby(TimePoint now) {
  const endpoint::Session* standby = sessions_.find_session(*standby_id_);
  if (standby == nullptr) {
    abort_standby(now);
    search_.stop();
    search_.defer_gateway(now, latest_gateway_, kFailedGatewayDelay);
    start_search(now);
  } else if (standby->get_state() == endpoint::SessionState::standby) {
    expected_rtt_ = standby->get_connection().get_rtt_range().min;
    activation_time_ = prepare_activation(now, *standby);
    if (now >= activation_time_) {
      activate_standby(now);
    }
  } else if (!standby->get_connection().is_established()) {
    check_first_subflow(now);
  }
}

void Connector::check_first_subflow(TimePoint now) {
  const TimePoint deadline = latest_open_time_ + kOpeningMargin + 4 * expected_rtt_;
  SuspectPaths& suspect_paths = search_.get_suspect_paths();
  if (now < deadline) {
    activation_time_ = deadline;
  } else if (suspect_paths.has_alternative(latest_path_, latest_gateway_)) {
    suspect_paths.add_path(latest_path_);
    abort_standby(now);
    search_.stop();
    start_search(now);
  }
}

void Connector::stop(TimePoint now) {
  is_stopped_ = true;
  hold_ = {};
  change_cause(now, SearchCause::none);
  permanent_standby_.abort_session(now);
  handover_.finish(now);
  handover_.get_uplink_hold().clear();
}

TimePoint Connector::get_next_timeout() const {
  const bool has_session = !is_stopped_ && cause_ != SearchCause::disconnected;
  return std::min({search_.get_next_timeout(), handover_.get_next_timeout(), activation_time_,
                   departure_time_, hold_.end_time, permanent_standby_.get_next_timeout(),
                   has_session ? placement_.get_next_timeout() : kNever,
                   has_session ? delay_monitor_.get_next_timeout() : kNever,
                   has_session ? operator_locator_.get_next_timeout() : kNever,
                   has_session ? policy_.get_next_timeout() : kNever});
}

bool Connector::is_moving(TimePoint now) const {
  return handover_.get_uplink_hold().is_active() ||
         (cause_ == SearchCause::silence && standby_id_) || permanent_standby_.is_answering() ||
         now >= hold_.start_time;
}

bool Connector::is_search_unanswered(TimePoint now) const {
  return cause_ == SearchCause::drain && search_.is_active() && !standby_id_ &&
         now - cause_time_ > kDrainJitter + kFailedGatewayDelay;
}

Duration Connector::get_transit_time() const {
  // A batch that is released before a failover can only arrive at the silent gateway.
  const endpoint::Session* current = is_alarmed() ? sessions_.find_session(current_id_) : nullptr;
  const Duration rtt =
      current != nullptr ? current->get_connection().get_rtt_range().min : expected_rtt_;
  return rtt + kReleaseMargin;
}

bool Connector::needs_permanent_standby(TimePoint now, const endpoint::Session& current) const {
  // A robot that sends nothing notices a failure only at a keepalive, so a standby would gain
  // little.
  return (current.is_driven() && is_sending(now, current)) || operator_locator_.needs_standby();
}

SearchCause Connector::determine_cause(TimePoint now) {
  const endpoint::Session* current = sessions_.find_session(current_id_);
  if (current == nullptr) {
    return SearchCause::disconnected;
  }
  if (const auto& request = current->get_connection().get_move_request()) {
    if (request->cause != wire::MoveCause::imbalance || !placement_.is_confirming_return()) {
      policy_.handle_move_request(now, *request);
    }
    sessions_.modify_session(now, current_id_, [](endpoint::Session& session) {
      session.get_connection().clear_move_request();
    });
  }
  policy_.handle_service_notice(now, current->get_connection().get_service_notice(), random_);
  const bool has_permanent_standby = permanent_standby_.find_session() != nullptr;
  // An operator that cannot reach the new gateway never ends its commands through the old one.
  const bool is_busy = handover_.is_active() &&
                       !(handover_.awaits_only_operator() && operator_locator_.needs_standby());
  const SearchCause cause = policy_.update_cause(now, *current, {is_busy, has_permanent_standby});
  const bool lacks_standby =
      needs_permanent_standby(now, *current) && !has_permanent_standby && get_gateways().size() > 1;
  return cause == SearchCause::none && lacks_standby ? SearchCause::precaution : cause;
}

void Connector::change_cause(TimePoint now, SearchCause cause) {
  // A move that is certain continues with the handshakes and the standby that exist.
  const bool is_certain =
      cause == SearchCause::disconnected || (cause != SearchCause::none && policy_.is_draining());
  if (!is_certain) {
    abort_standby(now);
  }
  if (!is_certain || cause_ >= SearchCause::migration_offer) {
    search_.stop();
  }
  if (std::exchange(cause_, cause) == SearchCause::silence) {
    hold_ = {};
    silence_memory_end_ = now + kSilenceMemory;
  }
  cause_time_ = now;
  announce_failover(now);
  if (cause == SearchCause::none) {
    search_.get_suspect_paths().clear();
  } else if (const endpoint::Session* current = sessions_.find_session(current_id_)) {
    search_.get_suspect_paths().observe_connection(current->get_connection());
  }
  if (cause == SearchCause::disconnected) {
    departure_time_ = kNever;
    hold_ = {now, now + kMaxReconnectTime};
    if (!standby_id_ && now - policy_.get_connect_time() < kMinConnectionDuration) {
      search_.defer_gateway(now, latest_gateway_, kFailedGatewayDelay);
    }
  }
  // A permanent standby makes a search unnecessary, unless update_permanent_standby finds
  // otherwise.
  if (cause != SearchCause::none && !standby_id_ &&
      (cause == SearchCause::migration_offer || permanent_standby_.find_session() == nullptr)) {
    start_search(now);
  }
}

void Connector::probe_gateway(TimePoint now) {
  sessions_.modify_session(now, current_id_,
                           [&](endpoint::Session& session) { session.probe_peer(now); });
}

void Connector::start_search(TimePoint now) {
  const endpoint::Session* current = sessions_.find_session(current_id_);
  if (current == nullptr) {
    search_.start(now + random_.draw_duration(kReconnectJitter), {cause_});
  } else if (!get_gateways().list_members(current->get_peer()).empty() ||
             !get_gateways().list_fallbacks(current->get_peer()).empty()) {
    SearchGoal goal{cause_, current->get_peer(), policy_.get_migration_offer(),
                    current->get_connection().get_service_notice()};
    goal.offer_target = policy_.get_offer_target();
    Duration delay = cause_ == SearchCause::drain ? random_.draw_duration(kDrainJitter) : 0s;
    if (cause_ == SearchCause::silence) {
      const Duration max_rtt = current->get_connection().get_rtt_range().max;
      goal.answer_timeout = get_answer_timeout(*current);
      goal.probes_early = policy_.admit_early_probes(now, *current);
      if (goal.probes_early) {
        hold_ = {now + max_rtt - kEarlyHoldTime, now + goal.answer_timeout};
      } else if (!is_sending(now, *current)) {
        // Only one keepalive is overdue, and probes cost less than a handshake.
        delay = max_rtt * 3 / 2;
        probe_gateway(now);
      }
    }
    search_.start(now + delay, goal);
  } else if (cause_ == SearchCause::drain) {
    departure_time_ = std::min(departure_time_, now + kSoleGatewayDrainTime);
    departure_receive_count_ = current->get_connection().get_transfer().get_next_receive_sequence();
  }
}

void Connector::open_session(TimePoint now, const endpoint::SessionSetup& setup) {
  abort_standby(now);
  permanent_standby_.abort_session(now);
  if (cause_ != SearchCause::silence) {
    search_.stop();
  }
  latest_path_ = setup.first_subflow.route.path;
  endpoint::Session& session = sessions_.create_session(now, setup);
  for (const auto& [path_id, path] : paths_) {
    apply_path(now, session, path_id, path);
  }
  // The application may have changed these since the Request was made.
  if (setup.config.transfer.policy.profile != config_.policy.profile) {
    session.get_connection().set_profile(now, config_.policy.profile);
  }
  if (setup.config.transfer.policy.weight != config_.policy.weight) {
    session.get_connection().set_weight(now, config_.policy.weight);
  }
  if (is_alarmed()) {
    session.get_connection().start_sending_early(now, setup.first_subflow.peer_time);
    session.get_connection().get_transfer().defer_padding(now + kMinPaddingDelay +
                                                          random_.draw_duration(kPaddingJitter));
  }
  const ConnectionId id = session.get_id();
  sessions_.commit_session(now, id);
  if (sessions_.find_session(id) == nullptr) {
    search_.stop();
    start_search(now);
  } else if (cause_ == SearchCause::precaution) {
    permanent_standby_.adopt_session(now, id);
  } else {
    expected_rtt_ = now - setup.first_subflow.send_time;
    set_standby(now, id);
  }
}

void Connector::update_permanent_standby(TimePoint now) {
  const endpoint::Session* current = sessions_.find_session(current_id_);
  if (const auto gateway = permanent_standby_.update_state(now, is_alarmed())) {
    search_.defer_gateway(now, *gateway, kFailedGatewayDelay);
    change_cause(now, determine_cause(now));
  }
  const endpoint::Session* standby = permanent_standby_.find_session();
  if (standby == nullptr) {
    return;
  }
  if (current != nullptr && !needs_permanent_standby(now, *current)) {
    permanent_standby_.abort_session(now);
    change_cause(now, determine_cause(now));
  } else if (is_alarmed()) {
    activation_time_ =
        policy_.get_failure_time(*current, permanent_standby_.get_evidence(), cause_time_);
    if (now >= activation_time_) {
      set_standby(now, *permanent_standby_.release_session());
      activate_standby(now);
    } else {
      check_standby_gateway(now, *current, *standby);
    }
  } else if (cause_ == SearchCause::disconnected ||
             (policy_.is_draining() && cause_ != SearchCause::none)) {
    if (standby->get_answer_due_time() > now) {
      search_.stop();
      set_standby(now, *permanent_standby_.release_session());
    } else {
      permanent_standby_.abort_session(now);
      start_search(now);
    }
  }
}

void Connector::check_standby_gateway(TimePoint now, const endpoint::Session& current,
                                      const endpoint::Session& standby) {
  if (permanent_standby_.is_answering()) {
    search_.stop();
    return;
  }
  if (permanent_standby_.is_collecting()) {
    const LivenessScan& scan = search_.get_scan();
    const TimePoint due_time =
        permanent_standby_.get_evidence().get_first_answer_time() + get_answer_timeout(standby);
    const TimePoint search_time =
        scan.has_answered(standby.get_peer()) ? kNever : std::max(due_time, scan.get_result_time());
    if (now < search_time) {
      search_.scan_gateways(now, current.get_peer(), get_answer_timeout(current));
      activation_time_ = std::min(activation_time_, search_time);
      return;
    }
  }
  if (!search_.is_active()) {
    search_.defer_gateway(now, standby.get_peer(), kFailedGatewayDelay);
    start_search(now);
  }
}

void Connector::follow_operator(TimePoint now) {
  const endpoint::Session* standby = permanent_standby_.find_session();
  operator_locator_.observe_sessions(now, sessions_.find_session(current_id_), standby);
  if (is_alarmed() && now - cause_time_ >= kMinOutageDuration) {
    operator_locator_.handle_outage(now);
  }
  if (standby == nullptr || cause_ != SearchCause::none) {
    return;
  }
  // A drain would replace a standby whose answer is overdue.
  const TimePoint move_time =
      standby->get_answer_due_time() > now ? operator_locator_.get_move_time(*standby) : kNever;
  if (now >= move_time) {
    policy_.handle_move_request(now, {wire::MoveCause::drain});
    change_cause(now, determine_cause(now));
    return;
  }
  const TimePoint replacement_time =
      get_gateways().size() > 2 ? operator_locator_.get_replacement_time() : kNever;
  if (now < replacement_time) {
    activation_time_ = std::min(move_time, replacement_time);
    return;
  }
  search_.skip_standby_gateway(standby->get_peer());
  permanent_standby_.abort_session(now);
  operator_locator_.observe_sessions(now, sessions_.find_session(current_id_), nullptr);
  change_cause(now, determine_cause(now));
}

void Connector::relocate_standby(TimePoint now, PeerId gateway) {
  const endpoint::Session* standby = permanent_standby_.find_session();
  if (is_stopped_ || (cause_ != SearchCause::none && cause_ != SearchCause::precaution) ||
      (standby != nullptr && standby->get_peer() == gateway)) {
    return;
  }
  search_.prefer_standby_gateway(gateway);
  permanent_standby_.abort_session(now);
  change_cause(now, determine_cause(now));
}

void Connector::set_standby(TimePoint now, ConnectionId id) {
  standby_id_ = id;
  latest_open_time_ = now;
  sessions_.modify_session(
      now, id, [&](endpoint::Session& session) { latest_gateway_ = session.get_peer(); });
  announce_failover(now);
}

/// The standby's gateway tells the operator, who must not switch early in a planned move.
void Connector::announce_failover(TimePoint now) {
  if (standby_id_ && cause_ == SearchCause::silence) {
    sessions_.modify_session(now, *standby_id_, [&](endpoint::Session& session) {
      session.get_connection().announce_intent(now, wire::MoveIntent::activate);
    });
  }
}

void Connector::abort_standby(TimePoint now) {
  activation_time_ = kNever;
  if (const auto id = std::exchange(standby_id_, std::nullopt)) {
    departure_.cancel(now, current_id_);
    sessions_.abort_session(now, *id, ResetReason::closed);
  }
}

TimePoint Connector::prepare_activation(TimePoint now, const endpoint::Session& standby) {
  const endpoint::Session* current = sessions_.find_session(current_id_);
  if (current == nullptr) {
    return now;
  }
  if (is_alarmed()) {
    // The first candidate may be down too, so its silence is no sign of a coverage gap. Nor is
    // the time that a farther gateway needs to answer its ping.
    const auto get_distance = [&](const endpoint::Session& session) {
      return get_gateways().get_distance(session.get_peer()).value_or(0s);
    };
    const Duration detour = std::max(get_distance(standby) - get_distance(*current), Duration{});
    return policy_.get_failure_time(*current, search_.get_evidence(),
                                    cause_time_ + get_answer_timeout(*current) + detour);
  }
  if (cause_ == SearchCause::silence) {  // The draining gateway cannot permit the move.
    return cause_time_ + kDrainSilenceTolerance;
  }
  if (is_standby_worse(now, *current, standby)) {
    departure_.cancel(now, current_id_);
    return kNever;  // The migration offer expires, unless the standby improves.
  }
  // A wait for observers would prolong the losses at a faulty gateway, or the driver's outage.
  return departure_.prepare(
      now, *current, standby, latest_open_time_,
      {.is_permitted = is_move_permitted_ && !operator_locator_.is_missing_at(standby),
       .may_await_observers = now >= silence_memory_end_ && !policy_.is_leaving_faulty_gateway() &&
                              !operator_locator_.needs_standby(),
       .drain_time = policy_.get_drain_time()});
}

bool Connector::is_standby_worse(TimePoint now, const endpoint::Session& current,
                                 const endpoint::Session& standby) const {
  const auto& offer = policy_.get_migration_offer();
  return offer && (operator_locator_.is_missing_at(standby) ||
                   delay_monitor_.is_too_slow(now, current, standby, offer->cause));
}

void Connector::activate_standby(TimePoint now) {
  const bool is_failover = is_alarmed();
  const Hold hold = is_moving(now) ? Hold{now, now + kConnectedReactionTime} : Hold{};
  handover_.finish(now);
  const ConnectionId old_id = std::exchange(current_id_, *standby_id_);
  standby_id_.reset();
  if (is_failover) {
    sessions_.abort_session(now, old_id, ResetReason::gateway_failed);
  }
  departure_.finish(now, old_id, current_id_);
  sessions_.modify_session(now, current_id_,
                           [&](endpoint::Session& session) { session.activate(now); });
  if (sessions_.find_session(old_id) != nullptr) {
    handover_.start(now, old_id, current_id_);
  }
  policy_ = MovePolicy{now, is_failover};
  change_cause(now, SearchCause::none);
  hold_ = hold;
}

}  // namespace mpdgram::robot
