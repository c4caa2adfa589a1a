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

  struct Sample {
    TimePoint send_time;
    Duration delay{};  ///< The least of its own and all later ones.
    Duration jitter{};
  };

  explicit DelayRamp(Duration window) : window_(window) {}

  /// Takes the relative delays of packets in sending order, and the path's mean deviation.
  void add_sample(TimePoint send_time, Duration delay, Duration jitter);
  /// Both need a sample. The second returns the latest one that precedes the last by `duration`.
  [[nodiscard]] Rise measure_rise() const;
  [[nodiscard]] const Sample& find_sample(Duration duration) const;

 private:
  Duration window_;
  RingQueue<Sample> samples_;
};

}  // namespace mpdgram::congestion
