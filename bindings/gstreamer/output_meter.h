#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// A leaky bucket that compares the encoder's output with its share of the network. An encoder
/// exceeds its bit rate after a keyframe, after a decrease, and always at its lowest quality.
class OutputMeter {
 public:
  void add_frame(std::size_t size) { backlog_bits_ += 8.0 * static_cast<double>(size); }
  /// In bits per second. A `share` that meets `demand` is no limit.
  void update_rate(TimePoint now, std::uint64_t share, std::uint64_t demand) {
    const Seconds elapsed = now - std::exchange(update_time_, now);
    backlog_bits_ = share < demand ? backlog_bits_ - rate_ * elapsed.count() : 0;
    // The encoder starts at its full rate.
    rate_ = std::max(static_cast<double>(share), rate_ == 0
                                                     ? static_cast<double>(demand)
                                                     : rate_ * std::exp(-elapsed / kRateDecayTime));
    backlog_bits_ = std::clamp(backlog_bits_, 0.0, rate_ * kMaxBacklog.count());
  }

  /// Returns for how long from `now` a further frame would make the backlog too long.
  [[nodiscard]] Duration get_excess_time(TimePoint now) const {
    const Seconds backlog{rate_ > 0 ? backlog_bits_ / rate_ : 0};
    return std::chrono::duration_cast<Duration>(backlog - kToleratedBacklog) - (now - update_time_);
  }

 private:
  using Seconds = std::chrono::duration<double>;
  /// A keyframe of x264, which has twice the size of a frame, stays below this.
  static constexpr Seconds kToleratedBacklog{0.06};
  /// A short dip of the share is for the bit rate to follow.
  static constexpr Seconds kRateDecayTime{1};
  static constexpr Seconds kMaxBacklog{0.25};

  double rate_ = 0;
  double backlog_bits_ = 0;
  TimePoint update_time_;
};

}  // namespace mpdgram::gstreamer
