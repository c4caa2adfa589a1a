#pragma once

#include "base/duration_math.h"

namespace mpdgram::estimation {

/// Only distinguishes PeerTime from TimePoint.
struct PeerClockTag {};

/// An unwrapped reading of the peer's clock.
using PeerTime = std::chrono::time_point<PeerClockTag, Duration>;

inline constexpr PeerTime kDistantPeerPast{kDistantPast.time_since_epoch()};

/// Subtracts readings of the two clocks. An arrival time less a send time is a relative delay: it
/// includes the clock offset, which is unknown but the same on all paths.
template <typename Minuend, typename Subtrahend>
[[nodiscard]] constexpr Duration subtract_clocks(Minuend minuend, Subtrahend subtrahend) {
  return minuend.time_since_epoch() - subtrahend.time_since_epoch();
}

/// `offset` is a clock offset, or a relative delay towards the peer.
[[nodiscard]] constexpr PeerTime to_peer_time(TimePoint time, Duration offset) {
  return PeerTime{time.time_since_epoch() + offset};
}

/// `delay` is a relative delay from the peer.
[[nodiscard]] constexpr TimePoint to_local_time(PeerTime time, Duration delay) {
  return TimePoint{time.time_since_epoch() + delay};
}

}  // namespace mpdgram::estimation
