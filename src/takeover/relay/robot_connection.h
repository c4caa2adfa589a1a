#pragma once

#include "base/rate_limiter.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// A robot's connection to this gateway, as its events describe it. It outlives each RobotLeg.
struct RobotConnection {
  Epoch epoch = 0;  ///< 0 if there is none.
  bool is_reachable = true;
  std::uint32_t skipped_count = 0;  ///< See RelayedDatagram.
  /// Follows the latest datagram or gap that a RobotLeg has seen.
  SequenceNumber next_sequence = 0;
  RelayedReset last_reset;  ///< Has epoch 0 until a connection has ended.
  RateLimiter lease_change_limiter;
};

}  // namespace mpdgram::takeover
