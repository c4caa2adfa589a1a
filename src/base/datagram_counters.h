#pragma once

#include <algorithm>
#include <functional>

#include "base/statistics_table.h"

namespace mpdgram {

[[nodiscard]] constexpr std::uint64_t subtract_saturating(std::uint64_t later,
                                                          std::uint64_t earlier) {
  return later - std::min(later, earlier);
}

/// Replaces each count of `target` with `operation` of it and that of `source`.
void combine_counters(DatagramCounters& target, const DatagramCounters& source, auto operation) {
  visit_datagram_statistics(
      [&](const Statistic& /*statistic*/, std::uint64_t& count, std::uint64_t other_count) {
        count = operation(count, other_count);
      },
      target, source);
  std::ranges::transform(target.refused, source.refused, target.refused.begin(), operation);
  std::ranges::transform(target.dropped, source.dropped, target.dropped.begin(), operation);
}

inline void add_counters(DatagramCounters& sum, const DatagramCounters& part) {
  combine_counters(sum, part, std::plus{});
}

inline void subtract_counters(DatagramCounters& later, const DatagramCounters& earlier) {
  combine_counters(later, earlier, subtract_saturating);
}

}  // namespace mpdgram
