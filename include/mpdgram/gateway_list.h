#pragma once

#include <compare>
#include <cstddef>
#include <string>

#include "mpdgram/keys.h"

namespace mpdgram {

struct GatewayAddress {
  PublicKey public_key;
  std::string address;  ///< "HOST:PORT".
  friend auto operator<=>(const GatewayAddress&, const GatewayAddress&) = default;
};

/// The limit of a gateway list's gateways, and of its revoked keys.
inline constexpr std::size_t kMaxGatewayListSize = 1024;

}  // namespace mpdgram
