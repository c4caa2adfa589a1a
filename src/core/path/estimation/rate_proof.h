#pragma once

#include <algorithm>

#include "base/duration_math.h"

namespace mpdgram::estimation {

/// The highest rate that a link has provably carried.
///
/// A run of packets cannot enter the link before the first is sent, and has left it when the last
/// arrives, less the path's least delay. Jitter can shorten a spacing of arrivals, but not that
/// time.
class RateProof {
 public:
  /// Takes the packets in sending order. `queue_delay` is positive, and at least the packet's delay
  /// above the path's least one.
  void add_sample(Duration send_spacing, double size, Duration queue_delay) {
    run_seconds_ += to_seconds(send_spacing);
    if (run_bytes_ <= rate_ * run_seconds_) {  // A link with `rate_` would be idle by now.
      run_bytes_ = run_seconds_ = 0;
    }
    run_bytes_ += size;
    if (const double seconds = run_seconds_ + to_seconds(queue_delay);
        run_bytes_ > rate_ * seconds) {
      rate_ = run_bytes_ / seconds;
      seconds_ = seconds;
    }
  }
  /// The path's least delay has fallen by `decrease`, so the earlier queue delays were that longer.
  void handle_base_delay_decrease(Duration decrease) {
    const double bytes = rate_ * seconds_;
    seconds_ += to_seconds(decrease);
    rate_ = bytes / seconds_;
  }
  /// Forgets what a link that has slowed down to `rate` has carried before.
  void limit_rate(double rate) { rate_ = std::min(rate_, rate); }

  /// Returns bytes per second, or 0 without a sample.
  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  double rate_ = 0;
  double seconds_ = 0;  ///< Of the run that has proven `rate_`.
  double run_bytes_ = 0;
  double run_seconds_ = 0;  ///< From the run's first send to its latest.
};

}  // namespace mpdgram::estimation
