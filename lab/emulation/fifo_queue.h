#pragma once

#include <algorithm>
#include <concepts>
#include <optional>

#include "base/duration_math.h"
#include "lab/emulation/traffic_period.h"
#include "lab/emulation/units.h"

namespace mpdgram::emulation {

/// A function from a time to the bit rate at that time.
template <typename Function>
concept RateFunction = std::is_invocable_r_v<Segment<double>, Function, TimePoint>;

/// Returns how many bytes a link with `get_rate` can transmit from `start` to `end`.
[[nodiscard]] double integrate_rate(const RateFunction auto& get_rate, TimePoint start,
                                    TimePoint end) {
  double bits = 0;
  while (start < end) {
    const Segment<double> rate = get_rate(start);
    bits += rate.value * to_seconds(std::min(rate.end, end) - start);
    start = rate.end;
  }
  return bits / kBitsPerByte;
}

/// A tail-drop queue that stores no packets. All future rates are known, so a packet's departure
/// time follows from the time at which the previous packet departs.
class FifoQueue {
 public:
  /// A packet that would take longer is dropped. This bounds the search through a stall.
  static constexpr Duration kMaxDelay = std::chrono::minutes{2};

  /// Returns the departure time of `size` bytes that arrive at `now`, or nothing if they are
  /// dropped. An empty queue accepts one packet even if `capacity_bytes` is smaller.
  [[nodiscard]] std::optional<TimePoint> enqueue_packet(TimePoint now, std::size_t size,
                                                        double capacity_bytes,
                                                        const RateFunction auto& get_rate) {
    if (idle_time_ > now && integrate_rate(get_rate, now, idle_time_) + size > capacity_bytes) {
      return std::nullopt;
    }
    double remaining_bits = size * kBitsPerByte;
    const TimePoint limit = now + kMaxDelay;
    for (TimePoint start = std::max(now, idle_time_); start < limit;) {
      const Segment<double> rate = get_rate(start);
      const double segment_bits = rate.value * to_seconds(std::min(rate.end, limit) - start);
      if (segment_bits >= remaining_bits) {
        idle_time_ = start + from_seconds(remaining_bits / rate.value);
        return idle_time_;
      }
      remaining_bits -= segment_bits;
      start = rate.end;
    }
    return std::nullopt;
  }

  /// Returns how long a packet that arrives at `now` waits before its transmission starts.
  [[nodiscard]] Duration get_delay(TimePoint now) const { return std::max(idle_time_, now) - now; }

  /// Discards whatever is still queued at `time`.
  void discard_from(TimePoint time) { idle_time_ = std::min(idle_time_, time); }

 private:
  TimePoint idle_time_ = TimePoint::min();
};

}  // namespace mpdgram::emulation
