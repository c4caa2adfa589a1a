#pragma once

#include "base/duration_math.h"
#include "base/path_slot.h"
#include "mpdgram/policy.h"

namespace mpdgram::path {

/// What a path offers to a datagram.
struct PathEstimate {
  PathSlot slot = 0;
  std::uint8_t priority = kDefaultPathPriority;
  bool is_size_validated = true;
  /// The subflow's own traffic keeps its link busy.
  bool is_saturated = false;
  bool has_window = true;
  /// When the pacer lets a batch start.
  TimePoint transmit_time = kDistantPast;
  /// When the peer was last heard on the path.
  TimePoint confirmation_time = kDistantPast;
  Duration smoothed_rtt{};
  /// The age bound that a packet would gain in transit: on the idle path, behind the subflow's own
  /// packets, and with the delay that the latest packets met.
  Duration base_delay{};
  Duration earliest_delay{};
  Duration predicted_delay{};
  /// The mean deviation of delays from their predictions.
  Duration jitter{};
  /// The mean of the delay above its minimum, over the last seconds.
  Duration mean_excess_delay{};
  /// For how long expected feedback has been missing.
  Duration overdue_time{};
  /// In bytes per second.
  double capacity = 0;
  /// 0 unless the path is significantly lossy.
  double loss_ratio = 0;
  /// The risk that recent stalls and outages of the path repeat.
  double outage_risk = 0;
  /// See congestion::Controller::get_admissible_bytes.
  double admissible_bytes = 0;
};

}  // namespace mpdgram::path
