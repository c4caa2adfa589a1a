#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/duration_math.h"

namespace mpdgram::estimation {

/// Measures the time per byte of a path's slowest link, from the arrival spacing of packets that
/// queued behind each other there.
class DispersionMeter {
 public:
  /// Takes two consecutive Data packets, the second of which has `size` bytes. Returns true if it
  /// was sent early enough to queue behind the first.
  bool add_pair(TimePoint now, Duration send_spacing, Duration arrival_spacing, std::size_t size);

  /// Returns seconds per byte, or 0 without a measurement. The value decays with its age, because a
  /// link that seems too slow gets no bursts that would show its recovery.
  [[nodiscard]] double get_time_per_byte(TimePoint now) const;
  /// Returns true if many pairs, one of them recent, have shown over `rate` bytes per second.
  [[nodiscard]] bool is_faster(TimePoint now, double rate) const;

 private:
  TimePoint sample_time_ = kDistantPast;
  std::uint64_t pair_count_ = 0;
  double seconds_ = 0;
  /// Not 0, so that the jitter of the first pairs has little weight.
  double bytes_ = 70;
};

}  // namespace mpdgram::estimation
