#pragma once

#include <cstddef>
#include <span>

#include "lab/emulation/random_stream.h"

namespace mpdgram::emulation {

/// Changes one to four consecutive bytes of `bytes`, unless it is empty.
void corrupt_packet(std::span<std::byte> bytes, RandomStream& random);

/// Turns `bytes` into what an observer without keys would send next: the same header with the next
/// subflow and datagram sequence numbers, and a random payload and tag. Returns false if `bytes` is
/// not a DCCP packet.
[[nodiscard]] bool forge_next_packet(std::span<std::byte> bytes, RandomStream& random);

}  // namespace mpdgram::emulation
