#pragma once

#include "mpdgram/datagram.h"

namespace mpdgram {

/// The subchannel of kReservedChannel on which a gateway relays all channels of a robot in one
/// order. No command has it.
inline constexpr std::uint16_t kStreamSubchannel = 65534;

}  // namespace mpdgram
