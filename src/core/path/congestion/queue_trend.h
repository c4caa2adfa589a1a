#pragma once

#include <optional>

#include "base/ring_queue.h"
#include "core/path/estimation/filters.h"

namespace mpdgram::congestion {

/// Measures how long a path's queue is and how fast it grows.
///
/// Only overload raises the delay twice in a row by similar amounts. A handover raises it once, a
/// stall raises it once and then lowers it, and jitter leaves its minimum unchanged. So the slope
/// is the lesser of the two slopes between the minima of three consecutive intervals. Short
/// intervals show steep growth early, and long ones show slow growth despite jitter.
class QueueTrend {
 public:
  static constexpr Duration kShortestInterval = 25ms;

  struct Sample {
    TimePoint send_time = kDistantPast;
    Duration delay{};
  };

  /// Takes the relative delays of packets in sending order.
  void add_sample(TimePoint send_time, Duration delay);

  /// Returns the latest interval's queue delay, which is its delay above the base delay.
  [[nodiscard]] Sample get_latest() const;
  /// Returns the queue delay that the last three intervals have in common.
  [[nodiscard]] Duration get_standing_delay() const;
  /// Returns the delay's growth per unit of send time, which is the load that exceeds the capacity,
  /// as a share of the capacity. Returns 0 if `jitter` can explain the growth.
  [[nodiscard]] double get_slope(Duration jitter) const;

 private:
  /// Returns the least of the `count` elements of `minima_` before index `end`, at the time of
  /// the first.
  [[nodiscard]] Sample find_minimum(std::size_t end, std::size_t count) const;

  RingQueue<Sample> minima_;  ///< One per shortest interval.
  TimePoint interval_end_ = kDistantPast;
  estimation::BaseDelayFilter base_delay_;
};

}  // namespace mpdgram::congestion
