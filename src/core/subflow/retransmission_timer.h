#pragma once

#include <algorithm>

#include "mpdgram/clock.h"

namespace mpdgram::subflow {

/// Schedules the transmissions of one control message until it is answered.
///
/// Both ends must agree within a second, so exponential backoff starts only after
/// kConstantRateCount transmissions: at 5% loss all of those are lost once in 10^10 messages.
class RetransmissionTimer {
 public:
  static constexpr Duration kMinInterval = std::chrono::milliseconds{30};
  static constexpr Duration kMaxInitialInterval = std::chrono::milliseconds{100};

  /// Returns the initial interval for a path with round-trip time `rtt`.
  [[nodiscard]] static Duration get_initial_interval(Duration rtt) {
    return std::clamp(rtt * 3 / 2, kMinInterval, kMaxInitialInterval);
  }

  /// Makes the first transmission due at once.
  void start() {
    next_time_ = TimePoint::min();
    transmission_count_ = 0;
  }
  void stop() { next_time_ = kNever; }

  void record_transmission(TimePoint now, Duration initial_interval) {
    ++transmission_count_;
    const unsigned doubling_count = std::clamp(transmission_count_, kConstantRateCount,
                                               kConstantRateCount + kMaxDoublingCount) -
                                    kConstantRateCount;
    next_time_ = now + initial_interval * (1U << doubling_count);
  }

  [[nodiscard]] bool is_due(TimePoint now) const { return next_time_ <= now; }
  [[nodiscard]] TimePoint get_next_timeout() const { return next_time_; }
  [[nodiscard]] unsigned get_transmission_count() const { return transmission_count_; }

 private:
  static constexpr unsigned kConstantRateCount = 8;
  static constexpr unsigned kMaxDoublingCount = 2;

  TimePoint next_time_ = kNever;
  unsigned transmission_count_ = 0;
};

}  // namespace mpdgram::subflow
