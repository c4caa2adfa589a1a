#pragma once

#include <algorithm>
#include <utility>

#include "base/duration_math.h"

namespace mpdgram::path {

/// The queue that all packets of a subflow would build on a link with a message's pacing rate.
class MessagePacer {
 public:
  void handle_packet_sent(double size) { bytes_ += size; }

  /// Drains the queue at `rate`, in bytes per second, and returns for how long it still lasts.
  [[nodiscard]] Duration update_backlog(TimePoint now, double rate) {
    const Duration interval = now - std::exchange(update_time_, now);
    bytes_ = interval > kMaxInterval ? 0 : std::max(bytes_ - rate * to_seconds(interval), 0.0);
    return from_seconds(bytes_ / rate);
  }

 private:
  /// The packets of a longer time without a message do not count.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds{100};

  double bytes_ = 0;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace mpdgram::path
