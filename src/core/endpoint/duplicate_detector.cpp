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
constexpr Duration kMaxOperatorKeepaliveSilence = 3s;
/// A process that starts while its predecessor shuts down overlaps with it for up to this long. It
/// repeats its Request at the second interval meanwhile.
constexpr Duration kMaxSuccessorOverlap = 1s;
constexpr Duration kSuccessorRetryInterval = 50ms;
constexpr std::size_t kMaxOtherProcessCount = 8;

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
  auto other = std::ranges::find(other_processes_, instance, &OtherProcess::instance);
  if (other == other_processes_.end()) {
    other_processes_.resize(std::min(other_processes_.size(), kMaxOtherProcessCount - 1));
    other = other_processes_.insert(other_processes_.begin(), {instance, now, now});
  }
  // Unlike `now`, the arrival time does not count a stall of this gateway as the robot's silence.
  const TimePoint answer_time = connection_.get_last_answer_time();
  const bool is_silent = arrival_time >= answer_time + (is_operator_ ? kMaxOperatorKeepaliveSilence
                                                                     : kMaxKeepaliveSilence);
  if (has_answered_since(other->probe_time)) {
    other->is_duplicate = true;
    if (!is_silent && now < other->first_time + kMaxSuccessorOverlap) {
      return {.remaining_time = kSuccessorRetryInterval};
    }
    if (!is_silent) {
      duplicate_expiry_ = now + kDuplicateReportTime;
      return {.is_duplicate = true};
    }
    other->probe_time = now;  // A stall of both processes' host ends with such a Request.
  }
  const Duration timeout = connection_.get_rtt_range().max +
                           (other->is_duplicate ? kMaxKeepaliveSilence : kRequestAnswerMargin);
  const TimePoint deadline = std::max(other->probe_time, answer_time) + timeout;
  if (arrival_time >= deadline || (is_silent && !other->is_duplicate)) {
    return {};
  }
  connection_.get_transfer().request_probes(now);
  return {.remaining_time = deadline - arrival_time};
}

}  // namespace mpdgram::endpoint
