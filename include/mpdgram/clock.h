#pragma once

#include <chrono>

namespace mpdgram {

using Duration = std::chrono::nanoseconds;

/// Tag of an endpoint's monotonic clock, which has an arbitrary origin and counts time in suspend.
/// Time points of different hosts are not comparable. Endpoint::get_time() reads the clock.
struct EndpointClock {
  using duration = Duration;
};

using TimePoint = std::chrono::time_point<EndpointClock, Duration>;

/// The expiry time of a timer that is not armed.
inline constexpr TimePoint kNever = TimePoint::max();

}  // namespace mpdgram
