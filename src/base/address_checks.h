#pragma once

#include "mpdgram/address.h"

namespace mpdgram {

/// Returns true for 0.0.0.0, :: and an unspecified address.
[[nodiscard]] constexpr bool is_wildcard(const SocketAddress& address) {
  return address.ip == SocketAddress{}.ip;
}

}  // namespace mpdgram
