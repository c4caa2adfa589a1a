#include "core/path/congestion/recovery_prober.h"

namespace mpdgram::congestion {
namespace {

/// A probe ends if the latest packets all exceed the first queue delay, or one exceeds the second.
constexpr Duration kMaxProbeQueueDelay = 4ms;
constexpr Duration kMaxProbePeakDelay = 12ms;
/// The factor grows by a share of itself per second. That share rises by the first value per
/// second, up to the second.
constexpr double kProbeAcceleration = 120;
constexpr double kMaxProbeGrowth = 16;
/// The most that one sample adds, as a share of the factor.
constexpr double kMaxProbeStep = 0.5;
/// A probe succeeds if the traffic has needed no more growth for this long.
constexpr Duration kProbeSuccessTime = 500ms;

}  // namespace

void RecoveryProber::add_sample(const PathConditions& path, TimePoint send_time, Duration interval,
                                bool is_in_use) {
  const Duration empty_time = send_time - empty_since_;
  if (empty_time < 0s) {
    return;
  }
  if (path.model.get_queue_delay() > kMaxProbeQueueDelay ||
      path.model.get_cross_queue_delay() > kMaxProbePeakDelay) {
    start_delay_ = std::max(start_delay_, 2 * empty_time);
    reset_probe(send_time);
    return;
  }
  const Duration probe_time = empty_time - start_delay_;
  if (!is_in_use || probe_time <= 0s) {
    return;
  }
  const double step = std::min(kProbeAcceleration * to_seconds(probe_time), kMaxProbeGrowth) *
                      to_seconds(std::min(interval, probe_time));
  factor_ *= 1 + std::min(step, kMaxProbeStep);
  growth_time_ = path.now;
}

void RecoveryProber::reset_probe(TimePoint start_time) {
  factor_ = 1;
  empty_since_ = start_time;
}

bool RecoveryProber::has_succeeded(TimePoint send_time) const {
  return factor_ > 1 && send_time - growth_time_ > kProbeSuccessTime;
}

}  // namespace mpdgram::congestion
