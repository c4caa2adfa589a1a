#pragma once

// What a release can do beyond wire version 5 and client protocol 3. Peers announce it in the Noise
// payloads, in LeaseRequest and LeaseStatus, and when a local client subscribes. A sender uses a
// new message type, CriticalField or enumerator without a fallback only towards a peer that has
// announced its capability.

#include <bitset>

namespace mpdgram::wire {

/// Each capability has one bit, which docs/reference/protocol.md assigns.
using Capabilities = std::bitset<128>;

/// A gateway announces it only to an operator whose grant it has accepted, and takes its renewals.
inline constexpr std::size_t kGrantCapability = 0;

[[nodiscard]] Capabilities get_own_capabilities();

}  // namespace mpdgram::wire
