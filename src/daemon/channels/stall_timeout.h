#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "mpdgram/clock.h"

namespace mpdgram::daemon {

inline constexpr Duration kMinStallTimeout = std::chrono::milliseconds{100};
/// Until an application has read several times. Allows for five reads per second, and keeps the
/// backlog of one that never reads small.
inline constexpr Duration kInitialStallTimeout = std::chrono::milliseconds{300};
/// Allows for an application that reads once per second.
inline constexpr Duration kMaxStallTimeout = std::chrono::milliseconds{1250};

/// Learns how long an application regularly leaves its socket unread. A longer time is a stall.
class StallTimeoutEstimator {
 public:
  /// `wait` is the time from the arrival of a datagram until the application's next read.
  void add_read(TimePoint now, Duration wait);
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  struct LongWait {
    Duration timeout{};  ///< One that allows for the wait.
    TimePoint time;
    std::uint64_t read_index = 0;
  };

  void add_interval(TimePoint now, Duration wait);

  std::vector<LongWait> long_waits_;  ///< The recent ones, longest first.
  /// For each of the latest reads, a timeout that allows for the time since the previous one, or 0
  /// if the read was prompt.
  std::array<Duration, 4> interval_timeouts_{};
  TimePoint read_time_;
  std::uint64_t read_count_ = 0;
  Duration timeout_ = kInitialStallTimeout;
};

}  // namespace mpdgram::daemon
