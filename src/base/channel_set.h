#pragma once

#include <bitset>
#include <limits>
#include <span>
#include <vector>

#include "mpdgram/datagram.h"

namespace mpdgram {

/// Indexed by ChannelId.
using ChannelSet = std::bitset<std::numeric_limits<ChannelId>::max() + 1>;

/// The state of a gateway's applications that read from every robot.
struct ChannelReadiness {
  ChannelSet expected;  ///< The channels for which one is configured or attached.
  ChannelSet ready;     ///< Those of which it is neither absent nor stalled.
  /// Those whose destination causes ICMP errors. Their datagrams may still count as forwarded.
  ChannelSet unreachable;
  bool is_log_ready = false;  ///< No worker's log writer fails or lags.
};

[[nodiscard]] inline ChannelSet make_channel_set(std::span<const ChannelId> channels) {
  ChannelSet set;
  for (const ChannelId channel : channels) {
    set.set(channel);
  }
  return set;
}

[[nodiscard]] inline std::vector<ChannelId> list_channels(const ChannelSet& set) {
  std::vector<ChannelId> channels;
  for (std::size_t channel = 0; channel < set.size(); ++channel) {
    if (set[channel]) {
      channels.push_back(static_cast<ChannelId>(channel));
    }
  }
  return channels;
}

}  // namespace mpdgram
