#include "core/endpoint/duplicate_detector.h"

namespace mpdgram::endpoint {
namespace {

using namespace std::chrono_literals;

/// Longer than the interval of a rejected process's handshakes, and of a failed path's joins.
constexpr Duration kDuplicateReportTime = 10s;
/// After a reset, the gateway has this long to answer, and at least two round trips. A path that
/// has just appeared must first join at the gateway's next address.
constexpr Duration kResetAnswerTimeout = 250ms;
/// After a Request, a robot has this long to answer, beyond the round trip of its slowest path.
constexpr Duration kRequestAnswerMargin = 50ms;
/// A running robot sends several keepalives in this time, so a longer silence needs no probe.
constexpr Duration kMaxKeepaliveSilence = 1s;

}  // namespace

void DuplicateDetector::handle_reset(TimePoint now, bool is_on_subflow) {
  if (is_on_subflow && !has_duplicate(now)) {
    connection_.abort(now, ResetReason::peer_restarted);
  } else if (reset_time_ == kNever) {
    reset_time_ = now;
    connection_.get_transfer().request_probes(now);
  }
}

void DuplicateDetector::update_state(TimePoint now) {
  if (reset_time_ == kNever) {
    return;
  }
  if (has_answered_since(reset_time_)) {
    reset_time_ = kNever;
    duplicate_expiry_ = now + kDuplicateReportTime;
  } else if (now >= get_next_timeout()) {
    reset_time_ = kNever;
    connection_.abort(now, ResetReason::peer_restarted);
  }
}

TimePoint DuplicateDetector::get_next_timeout() const {
  return reset_time_ == kNever
             ? kNever
             : std::max(reset_time_, connection_.get_last_answer_time()) +
                   std::max(kResetAnswerTimeout, 2 * connection_.get_rtt_range().min);
}

DuplicateDetector::Verdict DuplicateDetector::handle_request(TimePoint now, TimePoint arrival_time,
                                                             std::uint64_t instance) {
  const TimePoint answer_time = connection_.get_last_answer_time();
  if (arrival_time >= answer_time + kMaxKeepaliveSilence) {
    return Verdict::restart;
  }
  if (std::exchange(other_instance_, instance) != instance) {
    request_time_ = now;
  }
  if (has_answered_since(request_time_)) {
    duplicate_expiry_ = now + kDuplicateReportTime;
    return Verdict::duplicate;
  }
  // Unlike `now`, the arrival time does not count a stall of this gateway as the robot's silence.
  if (arrival_time >= std::max(request_time_, answer_time) + connection_.get_rtt_range().max +
                          kRequestAnswerMargin) {
    return Verdict::restart;
  }
  connection_.get_transfer().request_probes(now);
  return Verdict::undecided;
}

}  // namespace mpdgram::endpoint
