#pragma once

#include <cstddef>
#include <cstdint>

namespace mpdgram {

/// The most subflows that a connection has at one time.
inline constexpr std::size_t kMaxSubflows = 8;

/// A subflow's index below kMaxSubflows, equal at both ends. A later subflow may reuse it.
using PathSlot = std::uint8_t;

/// A subflow's DCCP sequence number, unwrapped. Its low 48 bits are on the wire.
using PacketNumber = std::uint64_t;

}  // namespace mpdgram
