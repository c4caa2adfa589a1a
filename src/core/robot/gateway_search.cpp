#include "core/robot/gateway_search.h"

#include <algorithm>
#include <utility>

#include "core/robot/gateway_ranking.h"

namespace mpdgram::endpoint {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxCandidateCount = 4;
/// How long a gateway may be silent, or busy, before the next one is contacted too.
constexpr Duration kSilentCandidateDelay = 200ms;
constexpr Duration kBusyCandidateDelay = 1s;
/// The lifetimes of a handshake. Both are shorter than the gateway's half-open state.
constexpr Duration kSilentAttemptTimeout = 1500ms;
constexpr Duration kAnsweredAttemptTimeout = 3s;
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
  return start_time + (has_reply ? kAnsweredAttemptTimeout : kSilentAttemptTimeout);
}

GatewaySearch::GatewaySearch(const RobotCoreConfig& config, const LocalPaths& paths,
                             RingQueue<Event>& events, RandomSource& random)
    : config_(config),
      paths_(paths),
      events_(events),
      random_(random),
      key_pair_(config.private_key),
      ranking_(rank_gateways(key_pair_.get_public_key(), config.gateways)),
      retry_times_(config.gateways.size(), TimePoint::min()),
      next_epoch_(config.first_epoch) {}

void GatewaySearch::start(TimePoint start_time, std::optional<PeerId> excluded_gateway) {
  excluded_gateway_ = excluded_gateway;
  start_time_ = std::min(start_time_, start_time);
  next_candidate_time_ = std::min(next_candidate_time_, start_time);
}

void GatewaySearch::stop() {
  candidates_.clear();
  start_time_ = kNever;
  next_candidate_time_ = kNever;
  next_rank_ = 0;
}

void GatewaySearch::defer_gateway(TimePoint now, PeerId gateway, Duration delay) {
  retry_times_[static_cast<std::size_t>(gateway)] = now + delay + random_.draw_duration(delay);
}

void GatewaySearch::handle_path_change(TimePoint now) {
  if (now < start_time_) {
    return;
  }
  start_time_ = now;
  if (candidates_.empty()) {
    next_candidate_time_ = now;
    next_rank_ = 0;
  }
  for (Candidate& candidate : candidates_) {
    candidate.round_time = now;
  }
}

Result<std::optional<GatewaySearch::Offer>, DropReason> GatewaySearch::handle_packet(
    TimePoint now, const ReceivedPacket& packet, const wire::PacketView& view) {
  const auto candidate = std::ranges::find_if(candidates_, [&](const Candidate& element) {
    return element.attempt.get_request_id() == view.header.connection_id;
  });
  if (candidate == candidates_.end() || now >= candidate->get_expiry_time()) {
    return tl::unexpected{DropReason::unknown_connection};
  }
  // A reply may have waited in the socket while its link went down.
  const auto path = paths_.find(packet.route.path);
  if (path == paths_.end() ||
      !find_gateway_address(path->second, candidate->attempt.get_gateway())) {
    return std::nullopt;
  }
  auto reply = candidate->attempt.handle_packet(packet, view);
  if (const auto* reason = std::get_if<DropReason>(&reply)) {
    return tl::unexpected{*reason};
  }
  if (auto* acceptance = std::get_if<HandshakeAttempt::Acceptance>(&reply)) {
    record_reply(now, *candidate);
    if (!candidate->evidence.has_answer()) {
      candidate->round_time = now;
    }
    candidate->evidence.add_answer(now, acceptance->round,
                                   acceptance->setup.first_subflow.send_time);
    return Offer{std::move(acceptance->setup), candidate->evidence};
  }
  if (const auto* rejection = std::get_if<Rejection>(&reply)) {
    handle_rejection(now, candidate, *rejection);
  } else if (const auto* hint = std::get_if<HandshakeAttempt::RejectionHint>(&reply)) {
    candidate->hinted_reason = hint->reason;
  } else {
    record_reply(now, *candidate);
  }
  return std::nullopt;
}

bool GatewaySearch::handle_timeout(TimePoint now) {
  remove_expired_candidates(now);
  if (now >= next_candidate_time_) {
    add_candidate(now);
  }
  bool has_begun_evidence_round = false;
  for (Candidate& candidate : candidates_) {
    if (now >= candidate.round_time) {
      candidate.attempt.start_round(paths_);
      candidate.round_time = now + draw_round_interval(now, candidate);
      has_begun_evidence_round |= candidate.evidence.has_answer();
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
  return std::nullopt;
}

TimePoint GatewaySearch::get_next_timeout() const {
  TimePoint timeout = next_candidate_time_;
  for (const Candidate& candidate : candidates_) {
    timeout = std::min({timeout, candidate.round_time, candidate.get_expiry_time()});
  }
  return timeout;
}

bool GatewaySearch::is_eligible(TimePoint now, PeerId gateway) const {
  const auto is_contacted = [&](const Candidate& candidate) {
    return candidate.attempt.get_gateway() == gateway;
  };
  const auto has_address = [&](const LocalPaths::value_type& entry) {
    return find_gateway_address(entry.second, gateway).has_value();
  };
  return gateway != excluded_gateway_ && now >= retry_times_[static_cast<std::size_t>(gateway)] &&
         std::ranges::none_of(candidates_, is_contacted) &&
         std::ranges::any_of(paths_, has_address);
}

void GatewaySearch::add_candidate(TimePoint now) {
  next_candidate_time_ = now + kSilentCandidateDelay;
  if (candidates_.size() == kMaxCandidateCount) {
    return;
  }
  for (std::size_t step = 0; step < ranking_.size(); ++step) {
    const PeerId gateway = ranking_[next_rank_];
    next_rank_ = (next_rank_ + 1) % ranking_.size();
    if (!is_eligible(now, gateway)) {
      continue;
    }
    const transfer::TransferConfig config{.peer = gateway,
                                          .epoch = next_epoch_++,
                                          .is_robot = true,
                                          .policy = config_.policy,
                                          .random_seed = random_.draw_integer()};
    const auto cipher = config_.has_aes_instructions ? crypto::Cipher::aes_256_gcm
                                                     : crypto::Cipher::chacha20_poly1305;
    const Peer& identity = config_.gateways[static_cast<std::size_t>(gateway)];
    candidates_.push_back({.attempt{key_pair_, identity, cipher, config, random_},
                           .start_time = now,
                           .round_time = now});
    return;
  }
}

void GatewaySearch::remove_expired_candidates(TimePoint now) {
  for (auto iterator = candidates_.begin(); iterator != candidates_.end();) {
    const auto candidate = iterator++;
    if (now < candidate->get_expiry_time()) {
      continue;
    }
    // A hint is believed only when the whole attempt has brought no authentic answer.
    if (candidate->hinted_reason && !candidate->evidence.has_answer()) {
      reject_candidate(now, candidate, *candidate->hinted_reason);
    } else {
      candidates_.erase(candidate);
      next_candidate_time_ = now;
    }
  }
}

void GatewaySearch::reject_candidate(TimePoint now, CandidateIterator candidate,
                                     RejectionReason reason) {
  const PeerId gateway = candidate->attempt.get_gateway();
  events_.push_back({gateway, candidate->attempt.get_epoch(), Rejected{reason}});
  defer_gateway(now, gateway, get_retry_delay(reason));
  candidates_.erase(candidate);
  next_candidate_time_ = now;
}

void GatewaySearch::handle_rejection(TimePoint now, CandidateIterator candidate,
                                     const Rejection& rejection) {
  switch (rejection.code) {
    case RejectionCode::unauthorized:
      reject_candidate(now, candidate, RejectionReason::unauthorized);
      break;
    case RejectionCode::full:
      reject_candidate(now, candidate, RejectionReason::full);
      break;
    case RejectionCode::draining:
      reject_candidate(now, candidate, RejectionReason::draining);
      break;
    case RejectionCode::stale_epoch:
      // The robot has lost its counter, so the epochs of all its handshakes are suspect.
      next_epoch_ = std::max(next_epoch_, rejection.highest_epoch + 1);
      next_rank_ = std::ranges::find(ranking_, candidate->attempt.get_gateway()) - ranking_.begin();
      candidates_.clear();
      next_candidate_time_ = now;
      break;
  }
}

void GatewaySearch::record_reply(TimePoint now, Candidate& candidate) {
  if (!std::exchange(candidate.has_reply, true)) {
    next_candidate_time_ = now + kBusyCandidateDelay;
  }
}

Duration GatewaySearch::draw_round_interval(TimePoint now, const Candidate& candidate) {
  if (candidate.evidence.has_answer()) {
    return FailoverEvidence::kRoundInterval;
  }
  const Duration interval =
      now - start_time_ >= kLongOutage
          ? kLongOutageRoundInterval
          : std::min(kInitialRoundInterval * candidate.attempt.get_round_count(),
                     kMaxRoundInterval);
  return interval - random_.draw_duration(interval / 2);
}

}  // namespace mpdgram::endpoint
