#pragma once

#include <atomic>

#include "base/duration_math.h"
#include "base/rate_limiter.h"

namespace mpdgram::daemon {

/// Limits the readings of InputCounters of all workers together. In a busy network namespace, each
/// reading meets packets in flight, so every worker would use up its own limits. Thread-safe.
class ReadingBudget {
 public:
  /// Of concurrent calls, only one may count.
  void charge_reading(TimePoint now) {
    RateLimiter limiter = limiter_;
    if (limiter.take_token(now, kProofLimit)) {
      limiter_ = limiter;
    }
  }
  [[nodiscard]] bool allows_check(TimePoint now) const {
    return limiter_.load().has_token(now, kCheckLimit);
  }
  [[nodiscard]] bool allows_proof(TimePoint now) const {
    return limiter_.load().has_token(now, kProofLimit);
  }

 private:
  // About a fifth of a core. The proofs of read datagrams have tokens in reserve.
  static constexpr RateLimit kCheckLimit{.events_per_second = 4000, .burst_size = 1024};
  static constexpr RateLimit kProofLimit{.events_per_second = 4000, .burst_size = 2048};

  std::atomic<RateLimiter> limiter_{RateLimiter{}};
};

}  // namespace mpdgram::daemon
