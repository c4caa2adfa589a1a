#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "mpdgram/keys.h"

namespace mpdgram {

struct GatewayAddress {
  PublicKey public_key;
  std::string address;  ///< "HOST:PORT".
  friend bool operator==(const GatewayAddress&, const GatewayAddress&) = default;
};

/// The limit of a GatewayList's gateways, and of its revoked keys.
inline constexpr std::size_t kMaxGatewayListSize = 128;

/// The gateways of a fleet, as gateways publish them to robots.
struct GatewayList {
  /// Not 0, and greater after each change. A robot ignores a list that is not newer than its own.
  std::uint64_t version = 0;
  std::vector<GatewayAddress> gateways;
  /// Robots keep a gateway that is no longer listed as a fallback, unless its key is one of these.
  std::vector<PublicKey> revoked_keys;
  friend bool operator==(const GatewayList&, const GatewayList&) = default;
};

}  // namespace mpdgram
