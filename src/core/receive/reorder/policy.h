#pragma once

#include "mpdgram/clock.h"
#include "mpdgram/policy.h"

namespace mpdgram::reorder {

/// How long a datagram waits for missing predecessors.
struct Policy {
  /// The wait ends this long after the datagram's arrival, or just before its deadline.
  Duration max_wait{};
  /// Whether the wait also ends when a later datagram arrives on the missing one's path.
  bool uses_path_hints = false;

  /// `delivery_time` is when the buffer last delivered a datagram.
  [[nodiscard]] TimePoint get_release_time(TimePoint arrival_time, TimePoint deadline,
                                           Duration lifetime, TimePoint delivery_time) const;
};

[[nodiscard]] Policy get_policy(ReorderKind kind);

}  // namespace mpdgram::reorder
