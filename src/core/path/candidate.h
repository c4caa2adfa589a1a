#pragma once

#include "base/path_slot.h"
#include "mpdgram/datagram.h"
#include "mpdgram/policy.h"

namespace mpdgram::scheduler {

/// What a path offers to a Demand.
struct Candidate {
  PathSlot slot = 0;
  std::uint8_t priority = kDefaultPathPriority;
  bool may_transmit = true;
  bool is_size_validated = true;
  Duration smoothed_rtt{};
  /// The age bound that a packet would gain in transit: with empty and with the current queues.
  Duration base_delay{};
  Duration predicted_delay{};
  /// The mean deviation of delays from their predictions.
  Duration jitter{};
  Duration time_per_byte{};
  /// For how long expected feedback has been missing.
  Duration overdue_time{};
  /// 0 unless the path is significantly lossy.
  double loss_ratio = 0;
  /// The risk that recent stalls and outages of the path repeat.
  double outage_risk = 0;
  /// The room in the congestion window. Negative if the window is exceeded.
  double admissible_bytes = 0;
};

}  // namespace mpdgram::scheduler
