#pragma once

#include <limits>

#include "base/duration_math.h"
#include "mpdgram/policy.h"

namespace mpdgram::path {

/// Everything in which the profiles differ.
struct ProfileParameters {
  /// The time between two confirmations of a path by the peer.
  Duration confirmation_interval{};
  Duration max_acknowledgement_delay = 100ms;
  /// From this many datagrams per second, probes request the confirmations. With less traffic, the
  /// acknowledgements of data have to suffice.
  double min_probing_rate = std::numeric_limits<double>::infinity();
  /// How far ahead a confirmation may be for a batch to wait for it.
  Duration max_hold_time{};
  /// Whether equally safe paths take turns, instead of the fastest one taking everything.
  bool should_split = false;
  /// An unused path is probed once per this many datagrams.
  double datagrams_per_idle_probe = 0;
};

/// Returns the parameters of `policy.profile`, adapted to the rest of `policy` and to whether
/// any of the traffic `may_wait` for a confirmation.
[[nodiscard]] ProfileParameters get_profile_parameters(const TransportPolicy& policy,
                                                       bool may_wait);

}  // namespace mpdgram::path
