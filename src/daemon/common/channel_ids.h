#pragma once

#include "takeover/control_message.h"

namespace mpdgram::daemon {

using takeover::kControlChannel;
static_assert(kControlChannel == kReservedChannel);
inline constexpr ChannelId kMaxChannelId = kControlChannel - 1;

}  // namespace mpdgram::daemon
