#pragma once

#include "base/duration_math.h"
#include "mpdgram/clock.h"
#include "mpdgram/datagram.h"
#include "mpdgram/policy.h"

namespace mpdgram::reorder {

/// Tells a continuous stream of deliveries from bursts, whose pauses are no interruptions.
class StreamMeter {
 public:
  void add_delivery(TimePoint now);
  void add_arrival(TimePoint now, SequenceNumber sequence, Duration lifetime);
  /// Returns when the wait for the missing `sequence` must end, so that it does not interrupt a
  /// continuous stream for longer than one lifetime, or kNever.
  [[nodiscard]] TimePoint get_release_time(SequenceNumber sequence) const {
    return sequence < waiting_sequence_ ? release_time_ : kNever;
  }

 private:
  TimePoint start_time_ = kDistantPast;  ///< Of the first delivery after the latest pause.
  TimePoint delivery_time_ = kDistantPast;
  bool is_continuous_ = false;
  /// The first datagram that has arrived since the latest delivery, or 0, and the end of its wait.
  SequenceNumber waiting_sequence_ = 0;
  TimePoint release_time_ = kNever;
};

/// How long a datagram waits for missing predecessors.
struct Policy {
  /// The wait ends this long after the datagram's arrival, or just before its deadline.
  Duration max_wait{};
  /// Whether the wait also ends when a later datagram arrives on the missing one's path.
  bool uses_path_hints = false;

  [[nodiscard]] TimePoint get_release_time(TimePoint arrival_time, TimePoint deadline) const;
};

[[nodiscard]] Policy get_policy(ReorderKind kind);

}  // namespace mpdgram::reorder
