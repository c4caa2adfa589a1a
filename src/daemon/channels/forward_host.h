#pragma once

#include <optional>
#include <span>

#include "mpdgram/address.h"
#include "mpdgram/clock.h"

namespace mpdgram::daemon {

/// What is known of the application at a channel's current `forward` address.
struct ForwardState {
  SocketAddress address;
  TimePoint application_time;  ///< When it last sent, or its socket was last found.
  TimePoint error_time;        ///< Of the latest ICMP error.
};

/// Returns the one of the host name's `addresses` that must replace `state.address`, if any. A DNS
/// answer is unverified, so it never replaces an address at which the application is evidently up.
[[nodiscard]] std::optional<SocketAddress> select_forward_address(
    TimePoint now, const ForwardState& state, std::span<const SocketAddress> addresses);

}  // namespace mpdgram::daemon
