#pragma once

#include <array>
#include <optional>

#include "base/duration_math.h"

namespace mpdgram::estimation {

/// Notices that the delays of many subflows of a gateway rise together, as when a carrier fails and
/// its robots all move to one backhaul.
///
/// One subflow needs tens of milliseconds of queue to tell it from jitter. The mean over hundreds
/// shows a few milliseconds, and its slope is the overload: a queue that gets 1.5 times its
/// capacity grows by 0.5 ms per ms.
class SurgeDetector {
 public:
  /// For the samples of one connection, so that it cannot signal a surge by itself.
  static constexpr Duration kMinSampleInterval = 2ms;

  /// Counts a packet whose delay exceeds the recent minimum of its subflow by `rise`.
  void add_sample(TimePoint now, Duration rise);
  /// Returns the share of the current load that fits, while a surge lasts.
  [[nodiscard]] std::optional<double> get_rate_factor(TimePoint now) const {
    return now < surge_end_ ? std::optional{rate_factor_} : std::nullopt;
  }

 private:
  /// The samples of one interval, in seconds.
  struct Interval {
    double count = 0;
    double sum = 0;
    double square_sum = 0;
    [[nodiscard]] double get_mean() const { return sum / count; }
    [[nodiscard]] double get_variance() const {
      return square_sum / count - get_mean() * get_mean();
    }
  };

  void detect_surge(TimePoint now);

  TimePoint interval_start_ = kDistantPast;
  TimePoint surge_end_ = kDistantPast;
  double rate_factor_ = 1;
  std::array<Interval, 4> intervals_{};  ///< Oldest first.
};

}  // namespace mpdgram::estimation
