#pragma once

#include <optional>
#include <span>

#include "mpdgram/address.h"

namespace mpdgram::daemon {

/// Holds the Ethernet, IP and UDP headers of a frame.
inline constexpr std::size_t kMaxFrameHeaderSize = 96;

/// Returns the source of the datagram in `frame` if the loopback device has sent it to
/// `destination`. `frame` is from io::SegmentOptions::requests_copy, so it shows the result of NAT.
[[nodiscard]] std::optional<SocketAddress> find_loopback_source(std::span<const std::byte> frame,
                                                                const SocketAddress& destination);

}  // namespace mpdgram::daemon
