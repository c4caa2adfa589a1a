#pragma once

#include <array>

#include "base/duration_math.h"
#include "mpdgram/datagram.h"

namespace mpdgram::congestion {

/// Spaces batches so that their mean rate meets a limit. A batch leaves whole, and the next one
/// waits for its cost. Each priority pays only for itself and higher priorities, so video never
/// takes the rate of control data.
class Pacer {
 public:
  /// `cost` is the packet's size divided by the rate limit.
  void handle_packet_sent(TimePoint now, Duration cost, Priority priority);
  /// Sends `duration` less of the priorities below `high`, starting with the lowest.
  void defer_traffic(TimePoint now, Duration duration);
  /// Undoes defer_traffic. The cost of the packets that were sent remains.
  void cancel_deferral() { transmit_times_ = undeferred_times_; }
  /// Multiplies the remaining waits by `factor`, after a change of the limit.
  void scale_waits(TimePoint now, double factor);

  [[nodiscard]] TimePoint get_transmit_time(Priority priority) const {
    return transmit_times_[static_cast<std::size_t>(priority)];
  }
  /// Returns the cost of what may wait ahead of a new batch. If it is negative, none is admitted.
  [[nodiscard]] Duration get_admissible_cost(TimePoint now, Priority priority) const;

 private:
  std::array<TimePoint, kPriorityCount> transmit_times_{kDistantPast, kDistantPast, kDistantPast};
  /// The same without the effect of defer_traffic.
  std::array<TimePoint, kPriorityCount> undeferred_times_ = transmit_times_;
};

}  // namespace mpdgram::congestion
