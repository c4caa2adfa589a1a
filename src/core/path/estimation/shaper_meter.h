#pragma once

#include <cmath>
#include <utility>

#include "core/path/estimation/link_meter.h"

namespace mpdgram::estimation {

/// Measures a token bucket that delays its excess, such as Linux's tbf.
///
/// Whenever the bucket is empty, packets arrive at its rate. A radio link does not return to the
/// same rate each time, and a link of constant rate passes no faster bursts in between.
class ShaperMeter {
 public:
  void add_sample(const LinkMeter::Sample& sample) {
    const double spacing = std::max(to_seconds(sample.arrival_spacing), 0.0);
    const Duration noise = 4 * sample.jitter;
    level_ = std::max(level_ - rate_ * spacing, 0.0) + sample.size;
    has_burst_ = has_burst_ || level_ > 3 * sample.size + rate_ * to_seconds(20ms + noise);
    // Two packets that were sent together show the rate if the first one had to wait.
    if (std::exchange(queue_delay_, sample.queue_delay) < 5ms + noise || !sample.is_consecutive ||
        sample.send_spacing > 1ms) {
      return;
    }
    bytes_ += sample.size;
    if ((seconds_ += spacing) > to_seconds(30ms + 10 * noise)) {
      const double rate = std::exchange(bytes_, 0) / std::exchange(seconds_, 0);
      const bool agrees = std::abs(rate - rate_) < 0.1 * rate_;
      is_shaper_ = (std::exchange(has_burst_, false) || is_shaper_) && agrees;
      rate_ = agrees ? std::lerp(rate_, rate, 0.25) : rate;
      level_ = 0;
      measurement_time_ = sample.time;
    }
  }

  /// Returns the lesser of `rate` and the shaper's bytes per second. Those double in a minute
  /// without a measurement, so that a source finds the shaper's removal.
  [[nodiscard]] double limit_rate(TimePoint now, double rate) const {
    const double age = divide_durations(now - measurement_time_, 1min);
    return is_shaper_ ? std::min(rate, rate_ * (1 + std::pow(age, 8))) : rate;
  }

 private:
  double rate_ = 0;
  TimePoint measurement_time_ = kDistantPast;
  bool is_shaper_ = false;
  /// The next measurement so far.
  double bytes_ = 0;
  double seconds_ = 0;
  Duration queue_delay_{};  ///< Of the previous packet.
  /// The bytes that have arrived ahead of `rate_`, and whether they were more than jitter explains.
  double level_ = 0;
  bool has_burst_ = false;
};

}  // namespace mpdgram::estimation
