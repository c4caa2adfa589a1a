#pragma once

#include "takeover/control_message.h"

namespace mpdgram::daemon {

using takeover::kControlChannel;
inline constexpr ChannelId kMaxChannelId = kControlChannel - 1;

}  // namespace mpdgram::daemon
