#pragma once

#include <algorithm>

#include "base/duration_math.h"

namespace mpdgram::congestion {

/// Spaces the packets of a batch. A shared buffer for two or three frames overflows whenever as
/// many senders transmit one at the same time, however low their mean rates are.
class PacketSpacer {
 public:
  /// `size` is in bytes, and `rate_limit` in bytes per second.
  void handle_packet_sent(TimePoint now, double size, double rate_limit) {
    burst_start_ = now > transmit_time_ + kBurstTimeout ? now : burst_start_;
    const Duration spacing = from_seconds(size / std::max(kRateFactor * rate_limit, kMinBurstRate));
    transmit_time_ = now - burst_start_ < kMaxSpacedDuration ? now + spacing : now;
  }

  /// Returns for how long the next packet should wait.
  [[nodiscard]] Duration get_wait(TimePoint now) const {
    return std::max(transmit_time_, now) - now;
  }

 private:
  /// A batch leaves at this multiple of the rate limit, and at least at the second rate.
  static constexpr double kRateFactor = 3;
  static constexpr double kMinBurstRate = 260e3;
  /// The rest of a longer burst is not spaced, which bounds the added latency.
  static constexpr Duration kMaxSpacedDuration = 20ms;
  static constexpr Duration kBurstTimeout = 5ms;

  TimePoint burst_start_ = kDistantPast;
  TimePoint transmit_time_ = kDistantPast;
};

}  // namespace mpdgram::congestion
