#pragma once

#include "core/path/congestion/controller.h"

namespace mpdgram::congestion {

/// Decides when a subflow competes with a loss-based flow instead of yielding to it.
///
/// Such a flow takes whatever others release, until its buffer overflows. If that buffer is shorter
/// than the deadline, a lower rate gains nothing. So a competing subflow reacts only to loss, and
/// to a queue that reaches the deadline, which disproves the assumption.
class CompetitionDetector {
 public:
  /// Takes the model's latest sample. `is_draining` is true if the subflow has just withheld
  /// traffic. Returns true if the sample ends the competition, because datagrams become late.
  [[nodiscard]] bool add_sample(const PathConditions& path, bool is_draining);
  /// Takes a first reduction, or the first one at a lower weight, which needs time for its effect.
  void defer_start(TimePoint now) { reduction_time_ = now; }
  /// Call this if reductions have no effect. Returns false, and starts nothing, unless the queue
  /// has stood for `min_period`.
  bool start_competition(TimePoint now, Duration min_period);

  [[nodiscard]] bool is_competing(TimePoint now) const { return now < end_; }

 private:
  /// After a queue has reached the deadline, no competition starts for a time in this range. It
  /// doubles with each competition that ends so within the first of them.
  static constexpr Duration kMinSuspension = 30s;
  static constexpr Duration kMaxSuspension = 8min;

  TimePoint start_ = kDistantPast;
  TimePoint end_ = kDistantPast;
  TimePoint reduction_time_ = kDistantPast;
  TimePoint short_queue_time_ = kDistantPast;  ///< When the queue was last below the target.
  TimePoint late_time_ = kDistantPast;         ///< When it last reached the deadline.
  Duration suspension_ = kMinSuspension;
};

}  // namespace mpdgram::congestion
