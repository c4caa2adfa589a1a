#pragma once

#include <utility>

#include "base/duration_math.h"
#include "mpdgram/clock.h"
#include "mpdgram/policy.h"

namespace mpdgram::reorder {

/// Tells a continuous stream of deliveries from bursts, whose pauses are no interruptions.
class StreamMeter {
 public:
  void add_delivery(TimePoint now);
  /// Returns the time of the latest delivery once, if that was part of a continuous stream.
  /// Otherwise returns kDistantPast.
  [[nodiscard]] TimePoint take_delivery_time() {
    return std::exchange(is_continuous_, false) ? delivery_time_ : kDistantPast;
  }

 private:
  TimePoint start_time_ = kDistantPast;  ///< Of the first delivery after the latest pause.
  TimePoint delivery_time_ = kDistantPast;
  bool is_continuous_ = false;
};

/// How long a datagram waits for missing predecessors.
struct Policy {
  /// The wait ends this long after the datagram's arrival, or just before its deadline.
  Duration max_wait{};
  /// Whether the wait also ends when a later datagram arrives on the missing one's path.
  bool uses_path_hints = false;

  /// `delivery_time` is from StreamMeter::take_delivery_time.
  [[nodiscard]] TimePoint get_release_time(TimePoint arrival_time, TimePoint deadline,
                                           Duration lifetime, TimePoint delivery_time) const;
};

[[nodiscard]] Policy get_policy(ReorderKind kind);

}  // namespace mpdgram::reorder
