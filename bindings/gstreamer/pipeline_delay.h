#pragma once

#include <deque>

#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// Estimates the usual age of a frame at the sink, which the lifetime does not cover. That age is
/// the delay of the camera and the encoder, plus any lag of the timestamps behind the clock. The
/// lag grows at each pause, or steadily, if timestamps are computed from a frame count.
class PipelineDelayEstimator {
 public:
  /// Takes the age of the next frame, and returns the usual age, which is at most `age`.
  [[nodiscard]] Duration update_delay(Duration age);

 private:
  /// Whether the last `count` ages are falling, as they do while a backlog in the pipeline drains.
  [[nodiscard]] bool is_falling(std::ptrdiff_t count) const;
  /// Returns the median difference between consecutive recent ages.
  [[nodiscard]] Duration get_median_step() const;
  /// Returns the least of the recent ages, each extrapolated to the latest frame.
  [[nodiscard]] Duration get_extrapolated_minimum() const;

  std::deque<Duration> ages_;
  Duration delay_{};
  std::ptrdiff_t steady_count_ = 0;  ///< The frames since the recent ages were last falling.
};

}  // namespace mpdgram::gstreamer
