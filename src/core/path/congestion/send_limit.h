#pragma once

#include <limits>
#include <optional>

#include "base/duration_math.h"

namespace mpdgram::congestion {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();
/// The IP size of a typical Data packet, and the least rate limit in bytes per second.
inline constexpr double kSegmentSize = 1300;
inline constexpr double kMinRate = 8 * kSegmentSize;

/// A smaller rise of the delay, above the range of its jitter, is ignored.
inline constexpr Duration kMinRise = 5ms;

/// A rise of the cross delay that has not ended, and has not yet proved to be overload.
struct DelayRise {
  Duration height{};
  /// It has more than one increment, so it is neither a step nor a stall.
  bool is_sustained = false;
  bool is_urgent = false;  ///< It threatens deadlines.
};

/// What a congestion controller allows the packets of one priority.
struct SendLimit {
  /// The bytes that may be sent now. A batch that starts with a positive credit may overdraw it.
  double credit = kUnlimited;
  /// If not 0, each packet waits for `tokens`, which grow by this many bytes per second.
  double policed_rate = 0;
  double tokens = 0;
  bool needs_renewal = false;  ///< The policer is forgotten soon, unless it drops a burst again.
  /// For how long a packet with enough slack waits, so that it does not overflow a short buffer.
  Duration spacing_wait{};
  /// False if no packet may be sent until feedback arrives.
  bool has_window = true;
  /// Set while the controller watches for the onset of overload.
  std::optional<DelayRise> rise;
};

}  // namespace mpdgram::congestion
