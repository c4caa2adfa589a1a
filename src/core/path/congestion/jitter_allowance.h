#pragma once

#include "core/path/congestion/onset_detector.h"

namespace mpdgram::congestion {

/// The part of a queue delay that the jitter of a path may explain. Jitter delays packets less at a
/// lower rate, as a queue does, and so would renew a rate limit for ever.
///
/// The queue of a small bottleneck varies as much, but becomes long if it gets an allowance. So
/// each long queue suspends the allowance, for twice as long as the previous one did.
class JitterAllowance {
 public:
  /// See OnsetDetector::add_sample.
  void add_sample(const PathConditions& path, Duration interval) {
    mean_jitter_ += scale_duration(path.model.get_jitter() - mean_jitter_,
                                   std::min(divide_durations(interval, kJitterMemory), 1.0));
    if (path.model.get_cross_queue_delay() <=
        std::max(kOnsetDelay, kMaxPromisedRtt - path.base_rtt)) {
      return;
    }
    if (path.now >= suspension_end_) {
      suspension_ = path.now - suspension_end_ > kMaxSuspension
                        ? kMinSuspension
                        : std::min(2 * suspension_, kMaxSuspension);
    }
    suspension_end_ = path.now + suspension_;
  }

  [[nodiscard]] Duration get_value(TimePoint now) const {
    return now < suspension_end_
               ? 0s
               : std::clamp<Duration>(4 * (mean_jitter_ - kQueueJitter), 0s, kOnsetDelay / 2);
  }

 private:
  /// The mean deviation of the delay that an overloaded queue causes by itself.
  static constexpr Duration kQueueJitter = 5ms;
  /// A queue is long if it exceeds kOnsetDelay, and raises the round trip above this.
  static constexpr Duration kMaxPromisedRtt = 100ms;
  static constexpr Duration kJitterMemory = 500ms;
  static constexpr Duration kMinSuspension = 2s;
  static constexpr Duration kMaxSuspension = 8s;

  Duration mean_jitter_{};
  Duration suspension_{};
  TimePoint suspension_end_ = kDistantPast;
};

}  // namespace mpdgram::congestion
