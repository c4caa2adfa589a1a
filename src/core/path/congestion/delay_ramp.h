#pragma once

#include "base/duration_math.h"
#include "base/ring_queue.h"

namespace mpdgram::congestion {

/// Measures the latest rise of a path's delay within a window of send time.
///
/// A handover or a stall raises the delay between two packets, and jitter leaves its minimum
/// unchanged. Overload raises the minimum between every two packets, so only its rise remains when
/// the largest increments are subtracted.
class DelayRamp {
 public:
  /// Each height excludes the range of the jitter at `start`, and may be negative.
  struct Rise {
    TimePoint start = kDistantPast;
    Duration start_delay{};
    Duration height{};
    /// `height` less its largest increment, and less its two largest.
    Duration sustained_height{};
    Duration smooth_height{};
    /// The growth per unit of send time, which is the excess load as a share of the capacity.
    double slope = 0;
    /// The delay was level or falling in the last eighth of the window.
    bool has_ended = true;
  };

  explicit DelayRamp(Duration window) : window_(window) {}

  /// Takes the relative delays of packets in sending order, and the path's mean deviation.
  void add_sample(TimePoint send_time, Duration delay, Duration jitter);
  /// Both need a sample. The second returns the least delay of the latest `duration`.
  [[nodiscard]] Rise measure_rise() const;
  [[nodiscard]] Duration get_min_delay(Duration duration) const {
    return find_sample(duration).delay;
  }

 private:
  struct Sample {
    TimePoint send_time;
    Duration delay{};
    Duration jitter{};
  };

  /// Returns the latest sample that precedes the last one by `duration`, or the first.
  [[nodiscard]] const Sample& find_sample(Duration duration) const;

  Duration window_;
  /// Each delay is the least of its own and all later ones, so they never decrease.
  RingQueue<Sample> samples_;
};

}  // namespace mpdgram::congestion
