#pragma once

#include "mpdgram/datagram.h"

namespace mpdgram::daemon {

/// Reserved for the messages that the daemons exchange with each other.
inline constexpr ChannelId kControlChannel = 255;
inline constexpr ChannelId kMaxChannelId = kControlChannel - 1;

}  // namespace mpdgram::daemon
