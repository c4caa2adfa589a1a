#include "core/robot/move_policy.h"

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// A robot declines migration offers for this long after it has connected, while counts settle.
constexpr Duration kMinDwellTime = 3s;
constexpr Duration kMigrationOfferLifetime = 3s;
/// A gateway that stalls for less than this keeps its robots, which then lose next to nothing.
constexpr Duration kMaxToleratedStall = 115ms;
/// A driven robot that sends too little to get this much feedback asks for it.
constexpr Duration kDrivenFeedbackInterval = 50ms;
/// After a coverage gap or a change of paths, the subflows may have to join again before the
/// gateway can answer. This covers several attempts.
constexpr Duration kRejoinTime = 400ms;

}  // namespace

void MovePolicy::handle_move_request(TimePoint now, const wire::MoveRequest& request) {
  if (request.cause == wire::MoveCause::drain) {
    is_draining_ = true;
  } else if (now - connect_time_ >= kMinDwellTime && !migration_offer_) {
    migration_offer_ = request;
    migration_offer_expiry_time_ = now + kMigrationOfferLifetime;
  }
}

SearchCause MovePolicy::update_cause(TimePoint now, const endpoint::Session& session,
                                     bool is_busy) {
  silence_.observe_session(now, session);
  const TimePoint probe_time =
      session.get_connection().get_last_receive_time() + kDrivenFeedbackInterval;
  const bool needs_probe = session.is_driven() && probe_time < session.get_latest_send_deadline() &&
                           probe_time < silence_.get_silence_start() &&
                           now < silence_.get_silence_start();
  probe_time_ = needs_probe ? probe_time : kNever;
  if (silence_.is_silent() || is_draining_ || is_busy || now >= migration_offer_expiry_time_ ||
      session.is_driven()) {
    migration_offer_.reset();
  }
  if (silence_.is_silent()) {
    return SearchCause::silence;
  }
  if (is_draining_ && !is_busy) {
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
  // The longer the candidate took to answer, the more likely the network was down.
  const TimePoint answer_time = evidence.get_first_answer_time();
  return std::max({evidence.get_decisive_send_time() + rtt,
                   silence_.get_silence_start() + kMaxToleratedStall + rtt,
                   answer_time + std::min(answer_time - search_time, kRejoinTime),
                   path_change_time_ + kRejoinTime});
}

TimePoint MovePolicy::get_next_timeout() const {
  return std::min({silence_.get_next_timeout(), probe_time_,
                   migration_offer_ ? migration_offer_expiry_time_ : kNever});
}

}  // namespace mpdgram::robot
