#pragma once

#include <bitset>
#include <limits>
#include <span>

#include "mpdgram/datagram.h"

namespace mpdgram::takeover {

using ChannelSet = std::bitset<std::numeric_limits<ChannelId>::max() + 1>;

[[nodiscard]] inline ChannelSet make_channel_set(std::span<const ChannelId> channels) {
  ChannelSet set;
  for (const ChannelId channel : channels) {
    set.set(channel);
  }
  return set;
}

}  // namespace mpdgram::takeover
