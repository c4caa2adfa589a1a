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
  /// The same over several frames, which averages out a link that releases packets in groups.
  [[nodiscard]] double get_mean_time_per_byte(TimePoint now) const;
  /// Returns true if many pairs, one of them recent, have shown over `rate` bytes per second.
  [[nodiscard]] bool is_faster(TimePoint now, double rate) const;

 private:
  struct Average {
    double seconds = 0;
    double bytes = 0;
    void add_sample(double sample_seconds, double sample_bytes, double gain);
    [[nodiscard]] double get_time_per_byte() const { return seconds / bytes; }
  };

  [[nodiscard]] double get_decay(TimePoint now) const;

  TimePoint sample_time_ = kDistantPast;
  std::uint64_t pair_count_ = 0;
  /// The initial bytes give the jitter of the first pairs less weight.
  Average recent_{.bytes = 70};
  Average mean_{.bytes = 7};
};

}  // namespace mpdgram::estimation
