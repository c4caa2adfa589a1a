#include "core/path/congestion/competition_detector.h"

#include "core/path/congestion/onset_detector.h"

namespace mpdgram::congestion {
namespace {

/// The longest round trip that leaves a datagram time for the jitter and the link.
constexpr Duration kMaxCompetitionRtt = kDefaultLifetime - 7ms;
/// A loss-based flow that has halved its rate builds a queue again within this time.
constexpr Duration kCompetitionTimeout = 3s;

}  // namespace

bool CompetitionDetector::add_sample(const PathConditions& path, bool is_draining) {
  const TimePoint now = path.now;
  const Duration queue_delay = path.model.get_cross_queue_delay();
  const bool is_late = path.base_rtt + path.model.get_queue_delay() >= kMaxCompetitionRtt;
  short_queue_time_ = queue_delay < kTargetDelay ? now : short_queue_time_;
  late_time_ = is_late ? now : late_time_;
  if (!is_competing(now)) {
    return false;
  }
  if (is_late) {
    suspension_ =
        now - start_ < kMinSuspension ? std::min(2 * suspension_, kMaxSuspension) : kMinSuspension;
    end_ = now;
  } else if (queue_delay >= kMinQueueDelay) {
    end_ = now + kCompetitionTimeout;
  } else if (is_draining) {
    end_ = now;  // The queue was that of senders which yield.
  }
  return is_late;
}

bool CompetitionDetector::start_competition(TimePoint now, Duration min_period) {
  if (now - std::max(short_queue_time_, reduction_time_) <= min_period || is_competing(now) ||
      now - late_time_ <= suspension_) {
    return false;
  }
  start_ = now;
  end_ = now + kCompetitionTimeout;
  return true;
}

}  // namespace mpdgram::congestion
