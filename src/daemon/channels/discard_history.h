#pragma once

#include <cstdint>
#include <deque>

#include "daemon/channels/input_counters.h"
#include "mpdgram/clock.h"

namespace mpdgram::daemon {

/// Derives from readings of InputCounters the intervals in which no packet was discarded.
///
/// One reading proves nothing. It is too high by the packets that other cores are processing, and
/// about one in 100,000 is too low, because the kernel does not read its counters atomically. A
/// count is therefore accepted only if two readings show it, and a higher one only if the namespace
/// was idle between them, or if none of many readings was lower.
class DiscardHistory {
 public:
  /// That many readings suffice to accept a higher count in a namespace that is never idle.
  static constexpr std::size_t kWindowSize = 32;

  /// The reading began at `time`.
  void add_reading(TimePoint time, const InputCounters& counters);

  /// Returns true if no packet was discarded from `start_time` to `end_time`.
  [[nodiscard]] bool excludes_discards(TimePoint start_time, TimePoint end_time) const;
  /// Returns a time up to which the readings have decided excludes_discards.
  [[nodiscard]] TimePoint get_decided_time() const {
    return intervals_.empty() ? TimePoint::min() : intervals_.back().end_time;
  }
  [[nodiscard]] bool has_recent_discards() const { return intervals_.size() > 1; }

 private:
  struct Reading {
    TimePoint time;
    InputCounters counters;
  };
  struct Interval {
    std::int64_t discarded_count = 0;
    TimePoint start_time;
    TimePoint end_time;
  };

  [[nodiscard]] bool is_exact(const InputCounters& counters) const;

  std::deque<Reading> readings_;    ///< The latest kWindowSize.
  std::deque<Interval> intervals_;  ///< With increasing counts.
};

}  // namespace mpdgram::daemon
