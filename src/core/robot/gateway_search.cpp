#include "core/robot/gateway_search.h"

#include <algorithm>
#include <utility>

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// Candidates that have hinted at a rejection do not count.
constexpr std::ptrdiff_t kMaxMemberCount = 4;
constexpr std::ptrdiff_t kMaxFallbackCount = 2;
/// How long a gateway may be silent, or busy, before the next one is contacted too.
constexpr Duration kSilentCandidateDelay = 200ms;
constexpr Duration kBusyCandidateDelay = 1s;
/// How long the other paths have for their Response, before that of a suspect path is used.
constexpr Duration kSuspectPathDelay = 150ms;
constexpr Duration kEpochPollInterval = 5ms;
/// The members have this long to answer before the first fallback is contacted.
constexpr Duration kFallbackDelay = 2 * kSilentCandidateDelay;
/// A failover has no time to wait for a lost Request, and repeats the first one after this time,
/// which leaves enough of an early train of probes.
constexpr Duration kFailoverRepeatDelay = 10ms;
/// A robot whose first pings get no answer in this time contacts the gateways in their order.
constexpr Duration kFirstPingTimeout = 300ms;
/// The robot count in a migration offer is soon outdated, and too many robots would then follow
/// theirs. It is therefore sent to each gateway once, and to none after this time.
constexpr Duration kMaxMigrationOfferAge = 500ms;
/// The lifetimes of a handshake. All are shorter than the gateway's half-open state.
constexpr Duration kSilentAttemptTimeout = 1500ms;
constexpr Duration kAnsweredAttemptTimeout = 3s;
/// For one handshake at a time, once a search is this old, in case the round trip is long.
constexpr Duration kSlowAttemptTimeout = 4s;
/// Retransmission intervals grow linearly. Each is jittered down to half its value.
constexpr Duration kInitialRoundInterval = 100ms;
constexpr Duration kMaxRoundInterval = 300ms;
/// A search this old is not a failover, and retransmits slowly to save cellular traffic.
constexpr Duration kLongOutage = 10s;
constexpr Duration kLongOutageRoundInterval = 1s;
/// The delay before a gateway that sent a rejection is tried again. A draining one restarts soon.
constexpr Duration kRejectionRetryDelay = 1s;
constexpr Duration kDrainingRetryDelay = 250ms;

Duration get_retry_delay(RejectionReason reason) {
  return reason == RejectionReason::draining ? kDrainingRetryDelay : kRejectionRetryDelay;
}

}  // namespace

TimePoint GatewaySearch::Candidate::get_expiry_time() const {
  return start_time + std::max(has_reply ? kAnsweredAttemptTimeout : Duration{}, timeout);
}

GatewaySearch::GatewaySearch(const RobotCoreConfig& config, const LocalPaths& paths,
                             RingQueue<Event>& events, RandomSource& random)
    : config_(config),
      paths_(paths),
      events_(events),
      random_(random),
      key_pair_(config.private_key),
      gateways_(key_pair_.get_public_key(), config.gateways),
      next_epoch_(config.first_epoch),
      is_epoch_unverified_(config.accepts_clock_epoch) {}

void GatewaySearch::start(TimePoint start_time, const SearchGoal& goal) {
  goal_ = goal;
  update_cycles();
  if (goal.migration_offer) {
    const std::pair origin{*goal.current_gateway, goal.migration_offer->cause};
    // An urgent move begins with the best gateways. Offers for balance visit all of them in turn.
    if (std::exchange(migration_offer_origin_, origin) != origin &&
        origin.second != wire::MoveCause::imbalance) {
      next_migration_offer_index_ = 0;
    }
    members_.next_index = next_migration_offer_index_;
  }
  if (const auto start = std::exchange(next_start_, std::nullopt)) {
    members_.next_index = std::ranges::find(members_.gateways, start->first) -
                          members_.gateways.begin() + start->second;
  }
  start_time_ = std::min(start_time_, start_time);
  members_.next_time = std::min(members_.next_time, start_time + get_first_candidate_delay());
  if (goal.pings_first) {
    scan_.start(start_time, kInitialRoundInterval, std::nullopt);
  } else if (goal.cause == SearchCause::silence) {
    scan_.start_after_alarm(start_time, goal.answer_timeout, *goal.current_gateway);
  } else if (!goal.migration_offer && members_.gateways.size() > 1) {
    scan_.start(start_time + kInitialRoundInterval, kSilentCandidateDelay, goal.current_gateway);
  }
  const Duration fallback_delay = members_.gateways.empty() ? 0s : kFallbackDelay;
  fallbacks_.next_time = std::min(fallbacks_.next_time, start_time + fallback_delay);
}

void GatewaySearch::scan_gateways(TimePoint now, PeerId gateway, Duration answer_timeout) {
  abandon_handshakes();
  scan_.start_after_alarm(now, answer_timeout, gateway);
}

void GatewaySearch::stop() {
  abandon_handshakes();
  scan_.stop();
}

void GatewaySearch::abandon_handshakes() {
  candidates_.clear();
  start_time_ = kNever;
  members_ = {};
  fallbacks_ = {};
}

void GatewaySearch::defer_gateway(TimePoint now, PeerId gateway, Duration delay) {
  retry_times_[gateway] = now + delay + random_.draw_duration(delay);
}

void GatewaySearch::handle_path_change(TimePoint now) {
  if (now < start_time_) {
    return;
  }
  start_time_ = now;
  if (goal_.pings_first || !candidates_.empty()) {
    scan_.restart(now);
  }
  if (candidates_.empty()) {
    members_.next_time = now + get_first_candidate_delay();
    members_.next_index = 0;
  }
  for (Candidate& candidate : candidates_) {
    candidate.round_time = candidate.is_accepted() ? kNever : now;
  }
}

void GatewaySearch::handle_new_credential(TimePoint now) {
  grant_error_ = GrantError::none;
  if (is_active()) {
    retry_times_.clear();
    candidates_.clear();
    postpone_candidates(now);
  }
}

void GatewaySearch::set_gateways(TimePoint now, std::span<const KnownGateway> gateways) {
  gateways_.set_gateways(gateways);
  update_cycles();
  for (auto iterator = candidates_.begin(); iterator != candidates_.end();) {
    const auto candidate = iterator++;
    const auto index = static_cast<std::size_t>(candidate->attempt.get_gateway());
    if (gateways[index].membership_state == MembershipState::retired) {
      remove_candidate(now, candidate);
    }
  }
}

Result<std::optional<endpoint::SessionSetup>, DropReason> GatewaySearch::handle_packet(
    TimePoint now, const ReceivedPacket& packet, const wire::PacketView& view) {
  const auto candidate = std::ranges::find_if(candidates_, [&](const Candidate& element) {
    return element.attempt.get_request_id() == view.header.connection_id;
  });
  if (candidate == candidates_.end() || now >= candidate->get_expiry_time()) {
    // The replies on the slower paths normally arrive after their handshake has ended.
    if (wire::find_option(view.options, wire::OptionType::handshake)) {
      return std::nullopt;
    }
    return tl::unexpected{DropReason::unknown_connection};
  }
  // A reply may have waited in the socket while its link went down.
  const auto path = paths_.find(packet.route.path);
  if (path == paths_.end() ||
      !find_gateway_address(path->second, candidate->attempt.get_gateway())) {
    return std::nullopt;
  }
  const auto reply = candidate->attempt.handle_packet(packet, view);
  if (const auto* reason = std::get_if<DropReason>(&reply)) {
    return tl::unexpected{*reason};
  }
  if (const auto* acceptance = std::get_if<HandshakeAttempt::Acceptance>(&reply)) {
    return handle_acceptance(now, candidate, *acceptance);
  }
  if (const auto* answer = std::get_if<HandshakeAttempt::ProbeReply>(&reply)) {
    candidate->prober.handle_answer(now, packet.route.path, answer->round, answer->send_time);
  } else if (const auto* rejection = std::get_if<handshake::Rejection>(&reply)) {
    handle_rejection(now, candidate, *rejection);
  } else if (const auto* hint = std::get_if<HandshakeAttempt::RejectionHint>(&reply)) {
    // The hint may be forged, so this attempt continues beside the next gateway's.
    if (!std::exchange(candidate->hinted_reason, hint->reason) && !candidate->has_reply) {
      members_.next_time = now;
    }
  } else if (!std::exchange(candidate->has_reply, true)) {
    postpone_candidates(now + kBusyCandidateDelay);
  }
  return std::nullopt;
}

void GatewaySearch::handle_ping_reply(TimePoint now, const ReceivedPacket& packet,
                                      const wire::PacketView& view) {
  const auto gateway = scan_.handle_packet(now, packet, view);
  // Robots fail over together, and their wide waves would exceed all other packets at a survivor.
  if (gateway && !goal_.pings_first) {
    scan_.postpone_waves(now + kSilentCandidateDelay);
  }
  if (!gateway || !is_active()) {
    return;
  }
  TimePoint next_time = std::min(members_.next_time, now + LivenessScan::kGatheringTime);
  for (Candidate& candidate : candidates_) {
    if (candidate.attempt.get_gateway() == gateway) {
      candidate.has_answered_ping = true;
      scan_.discard_answer(*gateway);
    }
    // A gateway that answers pings may have a queue of Requests, which more of them would prolong.
    if (candidate.has_reply) {
      return;
    }
    if (candidate.has_answered_ping && !candidate.hinted_reason) {
      next_time = std::max(next_time, candidate.start_time + kSilentCandidateDelay);
    }
  }
  members_.next_time = next_time;
}

bool GatewaySearch::handle_timeout(TimePoint now) {
  scan_.handle_timeout(now);
  if (!is_active()) {
    return false;
  }
  remove_expired_candidates(now);
  if (next_epoch_ > epoch_limit_) {
    for (Cycle* cycle : {&members_, &fallbacks_}) {
      cycle->next_time = std::max(cycle->next_time, now + kEpochPollInterval);
    }
  }
  if (now >= members_.next_time) {
    add_member(now);
  }
  if (now >= fallbacks_.next_time) {
    fallbacks_.next_time = now + kSilentCandidateDelay;
    if (const auto gateway = select_gateway(now, fallbacks_, kMaxFallbackCount)) {
      add_candidate(now, *gateway);
    }
  }
  bool has_begun_evidence_round = false;
  for (Candidate& candidate : candidates_) {
    if (now >= candidate.round_time) {
      candidate.attempt.start_round(paths_);
      candidate.round_time = now + draw_round_interval(now, candidate);
    }
    if (const auto round = candidate.prober.poll_round(now)) {
      if (round->includes_candidate) {
        candidate.attempt.start_probe_round(paths_, round->number);
      }
      has_begun_evidence_round = true;
    }
  }
  return has_begun_evidence_round;
}

std::optional<Transmit> GatewaySearch::poll_transmit(TimePoint now, std::span<std::byte> buffer) {
  for (Candidate& candidate : candidates_) {
    if (auto transmit = candidate.attempt.poll_transmit(now, buffer)) {
      return transmit;
    }
  }
  return scan_.poll_transmit(now, buffer);
}

TimePoint GatewaySearch::get_next_timeout() const {
  TimePoint timeout = std::min({members_.next_time, scan_.get_next_timeout(),
                                fallbacks_.gateways.empty() ? kNever : fallbacks_.next_time});
  for (const Candidate& candidate : candidates_) {
    timeout = std::min({timeout, candidate.round_time, candidate.prober.get_next_timeout(),
                        candidate.get_expiry_time()});
  }
  return timeout;
}

void GatewaySearch::update_cycles() {
  const bool is_planned = goal_.migration_offer || goal_.cause == SearchCause::drain;
  members_.gateways = is_planned ? gateways_.list_members(goal_.current_gateway)
                                 : gateways_.list_candidates(goal_.current_gateway);
  if (goal_.migration_offer && goal_.migration_offer->cause == wire::MoveCause::loss) {
    // The gateways of a zone share a network.
    std::ranges::stable_sort(members_.gateways, {}, [&](PeerId gateway) {
      return std::pair{gateways_.get_tier(gateway),
                       gateways_.is_same_zone(gateway, *goal_.current_gateway)};
    });
  }
  if (goal_.migration_offer) {
    std::erase_if(members_.gateways, [&](PeerId gateway) { return !is_offer_target(gateway); });
  }
  fallbacks_.gateways =
      is_optional() ? std::vector<PeerId>{} : gateways_.list_fallbacks(goal_.current_gateway);
}

bool GatewaySearch::is_offer_target(PeerId gateway) const {
  if (goal_.offer_target) {
    return gateway == *goal_.offer_target;
  }
  switch (goal_.migration_offer->cause) {
    case wire::MoveCause::imbalance:
      // Only PlacementMonitor moves a robot nearer, so that its hold time applies.
      return gateways_.get_tier(gateway) <= gateways_.get_tier(*goal_.current_gateway) &&
             !gateways_.is_nearer(gateway, *goal_.current_gateway);
    case wire::MoveCause::distance:
      return gateways_.is_nearer(gateway, *goal_.current_gateway);
    default:
      return true;
  }
}

Duration GatewaySearch::get_first_candidate_delay() const {
  return goal_.pings_first && members_.gateways.size() > 1 ? kFirstPingTimeout : 0s;
}

void GatewaySearch::postpone_candidates(TimePoint time) {
  members_.next_time = time;
  fallbacks_.next_time = time;
}

bool GatewaySearch::is_eligible(TimePoint now, PeerId gateway) const {
  const auto is_contacted = [&](const Candidate& candidate) {
    return candidate.attempt.get_gateway() == gateway;
  };
  const auto has_address = [&](const LocalPaths::value_type& entry) {
    return find_gateway_address(entry.second, gateway).has_value();
  };
  const auto retry_time = retry_times_.find(gateway);
  return (retry_time == retry_times_.end() || now >= retry_time->second) &&
         std::ranges::none_of(candidates_, is_contacted) &&
         std::ranges::any_of(paths_, has_address);
}

std::optional<handshake::MigrationOffer> GatewaySearch::make_migration_offer(PeerId target) const {
  if (!goal_.migration_offer) {
    return std::nullopt;
  }
  handshake::MigrationOffer offer{goal_.migration_offer->cause, goal_.migration_offer->condition,
                                  goal_.services,
                                  gateways_.get_placement(*goal_.current_gateway).weight,
                                  gateways_.get_placement(target).weight};
  offer.total_weight = offer.source_weight;
  for (const PeerId gateway : members_.gateways) {
    offer.total_weight += gateways_.get_placement(gateway).weight;
  }
  return offer;
}

void GatewaySearch::add_member(TimePoint now) {
  if (goal_.migration_offer && now - start_time_ > kMaxMigrationOfferAge) {
    members_.next_time = kNever;
    if (candidates_.empty()) {
      stop();
    }
    return;
  }
  const auto responder = find_responder(now);
  const bool is_first = !responder && now < start_time_ + goal_.answer_timeout;
  members_.next_time = now + (is_first ? goal_.answer_timeout : kSilentCandidateDelay);
  const auto gateway = responder ? responder : select_gateway(now, members_, kMaxMemberCount);
  if (goal_.migration_offer) {
    next_migration_offer_index_ = members_.next_index;
  }
  if (!gateway) {
    return;
  }
  Candidate& candidate = add_candidate(now, *gateway);
  candidate.has_answered_ping = responder.has_value();
  scan_.discard_answer(*gateway);
  // If a gateway answers a ping while two others are silent, the alarm is hardly a false one.
  if (goal_.cause == SearchCause::silence && (responder || (goal_.probes_early && is_first))) {
    candidate.prober.start_early(now, now + goal_.answer_timeout);
  }
}

std::optional<PeerId> GatewaySearch::select_gateway(TimePoint now, Cycle& cycle,
                                                    std::ptrdiff_t max_count) const {
  const auto is_pending = [&](const Candidate& candidate) {
    return !candidate.hinted_reason &&
           std::ranges::count(cycle.gateways, candidate.attempt.get_gateway()) != 0;
  };
  if (std::ranges::count_if(candidates_, is_pending) >= max_count) {
    return std::nullopt;
  }
  for (std::size_t step = 0; step < cycle.gateways.size(); ++step) {
    const PeerId gateway = cycle.gateways[cycle.next_index++ % cycle.gateways.size()];
    if (is_eligible(now, gateway)) {
      return gateway;
    }
  }
  return std::nullopt;
}

std::optional<PeerId> GatewaySearch::find_responder(TimePoint now) const {
  const auto responder = std::ranges::find_if(members_.gateways, [&](PeerId gateway) {
    return scan_.has_answered(gateway) && is_eligible(now, gateway);
  });
  return responder != members_.gateways.end() ? std::optional{*responder} : std::nullopt;
}

GatewaySearch::Candidate& GatewaySearch::add_candidate(TimePoint now, PeerId gateway) {
  const path::TransferConfig config{.peer = gateway,
                                    .epoch = next_epoch_++,
                                    .is_robot = true,
                                    .is_operator = config_.is_operator,
                                    .policy = config_.policy,
                                    .random_seed = random_.draw_integer()};
  const Peer& identity = *gateways_.find_identity(gateway);
  const bool is_slow =
      now - start_time_ >= kSlowAttemptTimeout &&
      std::ranges::count(candidates_, kSlowAttemptTimeout, &Candidate::timeout) == 0;
  const Duration timeout = is_slow ? kSlowAttemptTimeout : kSilentAttemptTimeout;
  const RequestOptions options{.migration_offer = make_migration_offer(gateway),
                               .is_epoch_unverified = is_epoch_unverified_,
                               .instance = config_.instance,
                               .credential = config_.credential};
  candidates_.push_back(
      {.attempt{key_pair_, identity, config_.get_cipher(), config, random_, options},
       .start_time = now,
       .timeout = timeout,
       .round_time = now});
  return candidates_.back();
}

void GatewaySearch::remove_expired_candidates(TimePoint now) {
  for (auto iterator = candidates_.begin(); iterator != candidates_.end();) {
    const auto candidate = iterator++;
    if (now < candidate->get_expiry_time()) {
      continue;
    }
    // A hint is believed only when the whole attempt has brought no authentic answer.
    if (candidate->hinted_reason && !candidate->is_accepted()) {
      reject_candidate(now, candidate, *candidate->hinted_reason);
    } else {
      remove_candidate(now, candidate);
    }
  }
}

void GatewaySearch::reject_candidate(TimePoint now, CandidateIterator candidate,
                                     RejectionReason reason) {
  const PeerId gateway = candidate->attempt.get_gateway();
  if (!is_optional()) {
    events_.push_back({gateway, candidate->attempt.get_epoch(), Rejected{reason}});
  }
  defer_gateway(now, gateway, get_retry_delay(reason));
  remove_candidate(now, candidate);
}

void GatewaySearch::remove_candidate(TimePoint now, CandidateIterator candidate) {
  candidates_.erase(candidate);
  members_.next_time = now;
  fallbacks_.next_time = std::min(fallbacks_.next_time, now + kFallbackDelay);
}

void GatewaySearch::handle_rejection(TimePoint now, CandidateIterator candidate,
                                     const handshake::Rejection& rejection) {
  grant_error_ = rejection.grant_error;
  switch (rejection.code) {
    case handshake::RejectionCode::unauthorized:
      reject_candidate(now, candidate, RejectionReason::unauthorized);
      break;
    case handshake::RejectionCode::full:
      reject_candidate(now, candidate, RejectionReason::full);
      break;
    case handshake::RejectionCode::draining:
      reject_candidate(now, candidate, RejectionReason::draining);
      break;
    case handshake::RejectionCode::duplicate_key:
      reject_candidate(now, candidate, RejectionReason::duplicate_key);
      break;
    case handshake::RejectionCode::retry:
      candidate->round_time =
          std::min(candidate->round_time, now + rejection.retry_delay_ms * Duration{1ms});
      if (!std::exchange(candidate->has_reply, true)) {
        postpone_candidates(now + kBusyCandidateDelay);
      }
      break;
    case handshake::RejectionCode::unsupported:
    case handshake::RejectionCode::list_query:
      reject_candidate(now, candidate, RejectionReason::unsupported_version);
      break;
    case handshake::RejectionCode::declined:
      if (goal_.migration_offer) {
        stop();
      } else {
        reject_candidate(now, candidate, RejectionReason::full);
      }
      break;
    case handshake::RejectionCode::stale_epoch:
      // The robot may have lost its counter, so the epochs of all its handshakes are suspect.
      is_epoch_unverified_ = false;
      next_epoch_ = std::max(next_epoch_, rejection.highest_epoch + 1);
      for (Cycle* cycle : {&members_, &fallbacks_}) {
        if (const auto entry = std::ranges::find(cycle->gateways, candidate->attempt.get_gateway());
            entry != cycle->gateways.end()) {
          cycle->next_index = entry - cycle->gateways.begin();
          cycle->next_time = now;
        }
      }
      if (candidate->has_answered_ping) {
        scan_.restore_answer(candidate->attempt.get_gateway());
      }
      candidates_.clear();
      break;
  }
}

std::optional<endpoint::SessionSetup> GatewaySearch::handle_acceptance(
    TimePoint now, CandidateIterator candidate, const HandshakeAttempt::Acceptance& acceptance) {
  const PathId path_id = acceptance.setup.first_subflow.route.path;
  const bool is_premature =
      now < candidate->start_time + kSuspectPathDelay && suspect_paths_.contains(path_id) &&
      suspect_paths_.has_alternative(path_id, candidate->attempt.get_gateway());
  if (candidate->is_accepted() || is_premature) {
    return std::nullopt;
  }
  is_epoch_unverified_ = false;
  grant_error_ = GrantError::none;
  candidate->has_reply = true;
  candidate->round_time = kNever;
  candidate->prober.handle_answer(now, path_id, 0, acceptance.setup.first_subflow.send_time);
  candidates_.remove_if([&](const Candidate& other) { return &other != &*candidate; });
  postpone_candidates(kNever);
  scan_.stop();
  return acceptance.setup;
}

Duration GatewaySearch::draw_round_interval(TimePoint now, const Candidate& candidate) {
  if (goal_.migration_offer) {
    return kAnsweredAttemptTimeout;
  }
  if (goal_.cause == SearchCause::silence && now - start_time_ < kFailoverRepeatDelay) {
    return kFailoverRepeatDelay;
  }
  const Duration interval =
      now - start_time_ >= kLongOutage
          ? kLongOutageRoundInterval
          : std::min(kInitialRoundInterval * candidate.attempt.get_round_count(),
                     kMaxRoundInterval);
  return interval - random_.draw_duration(interval / 2);
}

}  // namespace mpdgram::robot
