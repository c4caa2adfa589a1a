#pragma once

#include <algorithm>

#include "mpdgram/clock.h"

namespace mpdgram {

struct RateLimit {
  int events_per_second = 1;
  int burst_size = 1;

  [[nodiscard]] constexpr Duration get_interval() const {
    return Duration{std::chrono::seconds{1}} / events_per_second;
  }
};

/// A token bucket that starts full. Its only state is the time at which it is full again.
class RateLimiter {
 public:
  [[nodiscard]] bool has_token(TimePoint now, const RateLimit& limit) const {
    return refill_time_ <= now + (limit.burst_size - 1) * limit.get_interval();
  }

  /// Returns when has_token becomes true. A token must have been taken before.
  [[nodiscard]] TimePoint get_token_time(const RateLimit& limit) const {
    return refill_time_ - (limit.burst_size - 1) * limit.get_interval();
  }

  /// Returns false if there is no token.
  bool take_token(TimePoint now, const RateLimit& limit) {
    if (!has_token(now, limit)) {
      return false;
    }
    charge_tokens(now, limit, 1);
    return true;
  }

  /// Takes `count` tokens, even if that leaves a deficit.
  void charge_tokens(TimePoint now, const RateLimit& limit, int count) {
    refill_time_ = std::max(refill_time_, now) + count * limit.get_interval();
  }

 private:
  TimePoint refill_time_ = TimePoint::min();
};

}  // namespace mpdgram
