#pragma once

#include <cstdint>

#include "base/rate_limiter.h"

namespace mpdgram::endpoint {

/// What one peer sends and may send. SessionTable counts and polices, and LoadController decides.
struct PeerLoad {
  /// 240 Mbit/s of 1,200-byte datagrams.
  static constexpr RateLimit kMaxPacketLimit{.events_per_second = 25'000, .burst_size = 4096};

  /// While the endpoint has other sessions, further packets are dropped before decryption.
  RateLimit packet_limit = kMaxPacketLimit;
  RateLimiter packet_limiter;
  std::uint32_t update_number = 0;   ///< Of the latest SessionTable::update_loads that it has had.
  std::uint32_t datagram_count = 0;  ///< Since `datagram_rate` was updated.
  double datagram_rate = 0;          ///< Per second, smoothed.
};

}  // namespace mpdgram::endpoint
