#pragma once

#include <vector>

#include "base/rate_limiter.h"
#include "daemon/channels/egress_flow.h"
#include "daemon/channels/socket_inspector.h"

namespace mpdgram::daemon {

/// Finds the flows that avoid the stalled members of an SO_REUSEPORT group. Without udp_diag, no
/// lookup names a flow's member, so one send of each flow is a trial between two listings.
class StalledMemberFilter {
 public:
  enum class Route : std::uint8_t { unknown, on_trial, avoids_members, reaches_member };
  enum class TrialResult : std::uint8_t { avoided, queued, dropped };

  /// `inspector` must outlive the object.
  explicit StalledMemberFilter(SocketInspector& inspector) : inspector_(inspector) {}

  /// Precedes a send of `flow`, and may start its trial. `cookies` are those of the stalled
  /// members, in ascending order.
  [[nodiscard]] Route find_route(TimePoint now, EgressFlow& flow,
                                 const std::vector<std::uint64_t>& cookies);
  /// Directly follows a send that is on trial. Returns what the stalled members did with it
  /// so far. It may arrive up to `arrival_delay` after `now`.
  TrialResult finish_trial(TimePoint now, EgressFlow& flow, Duration arrival_delay);

 private:
  [[nodiscard]] std::vector<SocketSample> sample_members(const EgressFlow& flow);

  SocketInspector& inspector_;
  RateLimiter trial_limiter_;
  // The stalled members before the current trial.
  std::vector<std::uint64_t> cookies_;
  std::vector<SocketSample> samples_;
};

}  // namespace mpdgram::daemon
