#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "mpdgram/clock.h"

namespace mpdgram::checker {

/// Counts latencies in buckets of 10 us.
class LatencyHistogram {
 public:
  void add_sample(Duration latency);
  void merge_with(const LatencyHistogram& other);
  /// Returns the nearest-rank quantile, rounded up by at most one bucket. `quantile` 1 is the exact
  /// maximum. Returns nothing if there is no sample.
  [[nodiscard]] std::optional<Duration> get_quantile(double quantile) const;

 private:
  std::vector<std::uint64_t> counts_;
  std::uint64_t sample_count_ = 0;
  Duration maximum_{};
};

/// Returns the index of the nearest-rank `quantile` among `count` sorted values. `count` is not 0.
[[nodiscard]] std::uint64_t get_quantile_index(double quantile, std::uint64_t count);

}  // namespace mpdgram::checker
