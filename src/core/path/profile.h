#pragma once

#include <limits>

#include "base/duration_math.h"
#include "mpdgram/policy.h"

namespace mpdgram::path {

/// Which of the equally safe paths take turns with the fastest one.
enum class Split : std::uint8_t {
  none,
  equal_delay,  ///< Those whose extra delay is within the jitter, and so adds little latency.
  all,
};

/// Everything in which the profiles differ.
struct ProfileParameters {
  /// The time between two confirmations of a path by the peer.
  Duration confirmation_interval{};
  Duration max_acknowledgement_delay = 100ms;
  /// From this many datagrams per second, probes request the confirmations. With less traffic, the
  /// acknowledgements of data have to suffice.
  double min_probing_rate = std::numeric_limits<double>::infinity();
  /// Whether probes keep `confirmation_interval` for sparse traffic whose frames are unpredictable.
  /// Otherwise, there is at most one probe per datagram.
  bool probes_continuously = false;
  /// The longest that a batch waits for a confirmation.
  Duration max_hold_time{};
  /// Nor does it wait for longer than this many round trips, which matters only on a LAN.
  double max_hold_rtt_count = 1000;
  /// While a driven robot's packets arrive frequently, one of this age confirms a path for
  /// commands, and they stay on it while its acknowledgement is overdue by less than the tolerance.
  Duration max_evidence_age{};
  Duration overdue_tolerance{};
  Split split = Split::none;
  /// An unused path is probed once per this many datagrams.
  double datagrams_per_idle_probe = 0;
};

/// Returns for how long feedback must be overdue before traffic leaves its path. Without a reorder
/// buffer, a spurious timeout loses the datagrams that it moves.
[[nodiscard]] inline Duration get_switch_delay(const TransportPolicy& policy) {
  return policy.reorder == ReorderKind::none ? 5ms : 0ms;
}

/// Returns the parameters of `policy.profile`, adapted to the rest of `policy` and to whether all
/// traffic `is_high_priority`.
[[nodiscard]] ProfileParameters get_profile_parameters(const TransportPolicy& policy,
                                                       bool is_high_priority);

}  // namespace mpdgram::path
