#pragma once

#include "base/rate_limiter.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// A robot's connection to this gateway, as its events describe it. It outlives each RobotLeg.
struct RobotConnection {
  /// Returns the argument of InternalGateway::set_read_channels for the readers of `channels`.
  [[nodiscard]] ChannelSet apply_parity(ChannelSet channels) const {
    return reader_parity ? channels.flip(kControlChannel) : channels;
  }

  Epoch epoch = 0;  ///< 0 if there is none.
  bool is_reachable = true;
  RelayedReset last_reset;  ///< Without a name. Has epoch 0 until a connection has ended.
  RateLimiter lease_change_limiter;
  RateLimiter keyframe_limiter;
  /// A change causes a ReadChannels event at the robot, although no channel is new.
  bool reader_parity = false;
};

}  // namespace mpdgram::takeover
