#pragma once

#include "base/rate_limiter.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// A robot's connection to this gateway, as its events describe it. It outlives each RobotLeg.
struct RobotConnection {
  Epoch epoch = 0;  ///< 0 if there is none.
  bool is_reachable = true;
  RelayedReset last_reset;  ///< Without a name. Has epoch 0 until a connection has ended.
  RateLimiter lease_change_limiter;
  RateLimiter keyframe_limiter;
};

}  // namespace mpdgram::takeover
