#pragma once

#include <algorithm>
#include <utility>

#include "base/duration_math.h"

namespace mpdgram::estimation {

/// Tells the losses of a full buffer from those of a radio link, if no queue stands. Only the
/// former are next to packets with more than the usual delay.
class OverflowDetector {
 public:
  /// Takes the `queue_delay` of an arrived packet, and whether its predecessor is missing.
  void add_sample(Duration queue_delay, bool follows_loss) {
    const Duration previous_delay = std::exchange(previous_delay_, queue_delay);
    mean_delay_ += (queue_delay - mean_delay_) / kDelayMemory;
    if (follows_loss) {
      const Duration excess = (queue_delay + previous_delay) / 2 - mean_delay_;
      loss_excess_ += (std::clamp(excess, -kMaxExcess, kMaxExcess) - loss_excess_) / kLossMemory;
    }
  }

  /// `jitter` is the mean deviation of the path's delay.
  [[nodiscard]] bool is_overflowing(Duration jitter) const {
    return loss_excess_ > kMinExcess + scale_duration(jitter, kJitterFactor);
  }

 private:
  /// In packets, and in runs of losses.
  static constexpr int kDelayMemory = 64;
  static constexpr int kLossMemory = 8;
  /// One outage or stall is no evidence.
  static constexpr Duration kMaxExcess = 10ms;
  /// Chance explains an excess of this plus a share of the jitter.
  static constexpr Duration kMinExcess = 1500us;
  static constexpr double kJitterFactor = 0.3;

  Duration previous_delay_{};
  Duration mean_delay_{};
  Duration loss_excess_{};  ///< The mean delay next to losses, less `mean_delay_`.
};

}  // namespace mpdgram::estimation
