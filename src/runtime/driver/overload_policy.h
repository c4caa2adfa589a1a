#pragma once

#include <algorithm>

#include "mpdgram/clock.h"

namespace mpdgram::runtime {

/// Limits the standing queue in the receive buffer of a worker that is short of CPU time.
///
/// The buffer is large so that a short stall loses nothing. Under lasting overload it would stay
/// full, and the worker would spend all its time on datagrams that have expired.
class OverloadPolicy {
 public:
  static constexpr Duration kOverloadInterval = std::chrono::milliseconds{200};
  static constexpr Duration kMaxStandingDelay = std::chrono::milliseconds{40};
  static constexpr Duration kMaxHiddenDelay = std::chrono::milliseconds{15};

  /// Records a read at `now`. `has_backlog` is false if it emptied the socket.
  void handle_read(TimePoint now, bool has_backlog) {
    backlog_start_ = has_backlog ? std::min(backlog_start_, now) : kNever;
  }

  /// Returns the arrival time before which packets are dropped without being processed.
  [[nodiscard]] TimePoint get_drop_threshold(TimePoint now) const {
    return backlog_start_ <= now - kOverloadInterval ? now - kMaxStandingDelay : TimePoint::min();
  }

  /// Makes the wait in the socket beyond kMaxHiddenDelay count as path delay, so that the peers'
  /// congestion control reduces the load.
  [[nodiscard]] static TimePoint get_reported_arrival_time(TimePoint now, TimePoint kernel_time) {
    return std::max(kernel_time, now - kMaxHiddenDelay);
  }

 private:
  TimePoint backlog_start_ = kNever;
};

}  // namespace mpdgram::runtime
