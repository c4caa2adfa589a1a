#include "core/robot/move_policy.h"

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// A robot declines migration offers for this long after it has connected, while counts settle.
constexpr Duration kMinDwellTime = 3s;
/// A robot that has just been reset leaves it to the others to restore the balance.
constexpr Duration kFailoverDwellTime = 15s;
constexpr Duration kMigrationOfferLifetime = 3s;
/// A shared queue is briefly empty after the first reductions, although the overload lasts.
constexpr Duration kCongestionMemory = 2s;
constexpr Duration kCongestionCheckInterval = 50ms;
/// The limits of the backoff between migration offers for a fault, which all gateways may have.
constexpr Duration kMinFaultOfferInterval = 200ms;
constexpr Duration kMaxFaultOfferInterval = 1500ms;
/// The backoff starts after this time, in which the robot tries several gateways.
constexpr Duration kFaultOfferBurstDuration = 1500ms;
/// A gateway whose answer is less late than this keeps its robots, which then lose next to nothing.
constexpr Duration kMaxToleratedStall = 120ms;
/// For a driven robot it is the first value less the round trip, but at least the second.
constexpr Duration kDrivenStallBudget = 95ms;
constexpr Duration kMinToleratedStall = 50ms;
/// A false alarm costs a handshake, or with a permanent standby only some probes.
constexpr SilenceDetector::Sensitivity kHandshakeSensitivity{.margin = 20ms, .min_silence = 45ms};
constexpr SilenceDetector::Sensitivity kProbeSensitivity{.margin = 2ms, .min_silence = 15ms};
/// With fewer datagrams since the latest answer, one lost packet can cause an alarm, and a slower
/// failover loses little.
constexpr std::uint64_t kMinUnansweredCount = 2;
/// Lossy paths cause more alarms than this.
constexpr RateLimit kEarlyProbeLimit{.events_per_second = 1, .burst_size = 2};
/// If the silent gateway is farther than the candidate by more than this, the candidate must still
/// answer when the silent gateway's answers are due.
constexpr Duration kMaxRttDifference = 10ms;
/// After a coverage gap or a change of paths, the subflows may have to join again before the
/// gateway can answer. This covers several attempts.
constexpr Duration kRejoinTime = 400ms;

}  // namespace

void MovePolicy::handle_move_request(TimePoint now, const wire::MoveRequest& request) {
  const bool is_second_move = is_failover_ && request.cause == wire::MoveCause::imbalance;
  const Duration dwell_time = is_second_move ? kFailoverDwellTime : kMinDwellTime;
  if (request.cause == wire::MoveCause::drain) {
    drain_time_ = std::min(drain_time_, now);
  } else if (now - connect_time_ >= dwell_time || request.cause == wire::MoveCause::distance ||
             request.cause == wire::MoveCause::loss) {
    start_offer(now, request);
  }
}

void MovePolicy::handle_faster_gateway(TimePoint now, PeerId gateway) {
  start_offer(now, {wire::MoveCause::distance}, gateway);
}

void MovePolicy::start_offer(TimePoint now, const wire::MoveRequest& request,
                             std::optional<PeerId> target) {
  if (!migration_offer_) {
    migration_offer_ = request;
    migration_offer_expiry_time_ = now + kMigrationOfferLifetime;
    offer_target_ = target;
  }
}

void MovePolicy::handle_service_notice(TimePoint now, wire::ServiceNotice notice,
                                       RandomSource& random) {
  if ((notice.failing & ~std::exchange(failing_services_, notice.failing)) != 0) {
    fault_time_ = now;
    fault_offer_time_ = now + random.draw_duration(kMinFaultOfferInterval);
  }
  if (notice.failing == 0) {
    fault_offer_time_ = kNever;
  } else if (now >= fault_offer_time_) {
    const Duration interval = std::clamp(now - fault_time_ - kFaultOfferBurstDuration,
                                         kMinFaultOfferInterval, kMaxFaultOfferInterval);
    fault_offer_time_ = now + interval + random.draw_duration(interval);
    start_offer(now, {wire::MoveCause::fault});
  }
}

void MovePolicy::handle_path_change(TimePoint now, PathId path_id) {
  std::erase_if(path_change_times_,
                [&](const auto& entry) { return entry.second + kRejoinTime < now; });
  path_change_times_[path_id] = now;
}

SearchCause MovePolicy::update_cause(TimePoint now, const endpoint::Session& session,
                                     Circumstances circumstances) {
  const auto [is_busy, has_permanent_standby] = circumstances;
  silence_.observe_session(now, session,
                           has_permanent_standby ? kProbeSensitivity : kHandshakeSensitivity);
  if (migration_offer_ || now >= congestion_check_time_) {
    congestion_check_time_ = now + kCongestionCheckInterval;
    const std::size_t path_count =
        session.get_connection().get_transfer().count_congested_paths(now);
    congestion_end_time_ = path_count > 0 ? now + kCongestionMemory : congestion_end_time_;
    common_queue_end_time_ = path_count > 1 ? now + kCongestionMemory : common_queue_end_time_;
  }
  // A move costs a congested path latency and fairness. But a queue on several paths may be the
  // gateway's own, which it cannot see, and which only moves can end.
  const bool is_path_congested = now < congestion_end_time_ && now >= common_queue_end_time_;
  if (silence_.is_silent() || is_draining() || is_busy || now >= migration_offer_expiry_time_ ||
      (migration_offer_ && migration_offer_->cause != wire::MoveCause::fault &&
       migration_offer_->cause != wire::MoveCause::loss && !offer_target_ &&
       ((session.is_driven() && !is_moving_nearer()) || is_path_congested))) {
    migration_offer_.reset();
  }
  if (silence_.is_silent()) {
    return SearchCause::silence;
  }
  if (is_draining() && !is_busy) {
    return SearchCause::drain;
  }
  return migration_offer_ ? SearchCause::migration_offer : SearchCause::none;
}

TimePoint MovePolicy::get_failure_time(const endpoint::Session& session,
                                       const FailoverEvidence& evidence,
                                       TimePoint search_time) const {
  if (evidence.get_decisive_send_time() == kNever) {
    return kNever;
  }
  const Duration rtt = session.get_connection().get_rtt_range().min;
  const TimePoint decisive_due_time = evidence.get_decisive_send_time() + rtt;
  if (evidence.get_latest_answer_time() + kMaxRttDifference < decisive_due_time) {
    return kNever;
  }
  // The longer the candidate left packets unanswered, the more likely the network was down.
  const Duration outage = evidence.get_first_send_time() - search_time;
  return std::max({decisive_due_time, get_tolerance_end(session),
                   evidence.get_first_answer_time() + std::min(outage, kRejoinTime),
                   get_rejoin_end(evidence)});
}

TimePoint MovePolicy::get_rejoin_end(const FailoverEvidence& evidence) const {
  TimePoint end_time = kNever;
  for (const auto& [path_id, answer_time] : evidence.get_answer_times()) {
    if (answer_time >= evidence.get_decisive_send_time()) {
      const auto change = path_change_times_.find(path_id);
      end_time =
          std::min(end_time, change == path_change_times_.end() ? kDistantPast
                                                                : change->second + kRejoinTime);
    }
  }
  return end_time;
}

bool MovePolicy::admit_early_probes(TimePoint now, const endpoint::Session& session) {
  const connection::Connection& connection = session.get_connection();
  return silence_.get_unanswered_count() >= kMinUnansweredCount &&
         !connection.get_transfer().get_peer_limit() &&
         now + 2 * connection.get_rtt_range().min > get_tolerance_end(session) &&
         early_probes_.take_token(now, kEarlyProbeLimit);
}

TimePoint MovePolicy::get_tolerance_end(const endpoint::Session& session) const {
  const Duration rtt = session.get_connection().get_rtt_range().min;
  const Duration tolerance = session.is_driven()
                                 ? std::max(kDrivenStallBudget - rtt, kMinToleratedStall)
                                 : kMaxToleratedStall;
  return silence_.get_due_time() + tolerance + 2 * silence_.get_lateness();
}

TimePoint MovePolicy::get_next_timeout() const {
  return std::min({silence_.get_next_timeout(), fault_offer_time_,
                   migration_offer_ ? migration_offer_expiry_time_ : kNever});
}

}  // namespace mpdgram::robot
