#pragma once

#include <cstdint>

#include "base/rate_limiter.h"

namespace mpdgram::endpoint {

/// What one peer sends and may send. SessionTable counts and polices, and LoadController decides.
struct PeerLoad {
  /// 240 Mbit/s of 1,200-byte datagrams.
  static constexpr RateLimit kMaxPacketLimit{.events_per_second = 25'000, .burst_size = 4096};

  /// What a peer that exceeds its packet limit may still send of feedback and high priority.
  static constexpr RateLimit kControlLimit{.events_per_second = 500, .burst_size = 128};

  struct Meter {
    std::uint32_t count = 0;  ///< Since `rate` was updated.
    float rate = 0;           ///< Per second, smoothed.
  };

  /// While the endpoint has other sessions, further packets are dropped before decryption.
  RateLimit packet_limit = kMaxPacketLimit;
  RateLimiter packet_limiter;
  RateLimiter control_limiter;
  std::uint32_t update_number = 0;  ///< Of the latest SessionTable::update_loads that it has had.
  std::uint8_t weight = 1;  ///< At the latest datagram. A sweep then reads nothing but this object.
  bool is_low_latency = false;  ///< Likewise.
  bool is_limited = false;
  bool is_flooding = false;
  Meter datagrams;
  Meter high_priority_datagrams;  ///< Counted only while `is_limited`.
};

}  // namespace mpdgram::endpoint
