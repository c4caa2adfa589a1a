#pragma once

#include "core/send/channel_queue.h"

namespace mpdgram::send {

/// Bounds how long a relayed `high` batch blocks the sparse `high` datagrams of the endpoint's own
/// applications, such as an emergency stop. They cannot pass it once it has started, and their
/// sender has no influence on its size.
class BlockingLimit {
 public:
  /// Returns true if `batch` is relayed and `high`, and has more than one datagram.
  [[nodiscard]] static bool applies_to(const QueuedBatch& batch) {
    return batch.channel == kReservedChannel && batch.priority == Priority::high &&
           (batch.remaining_count > 1 || !batch.is_first_datagram);
  }

  /// Notes a sparse datagram of an application that would be late after a wait of `slack`.
  void record_offer(TimePoint now, Duration slack) {
    const Duration limit = scale_duration(slack, kSlackShare);
    if (limit <= limit_ || now >= limit_time_ + kMemoryDuration) {
      limit_ = limit;
      limit_time_ = now;
    }
    expiry_ = now + kMemoryDuration;
  }
  /// Returns true if a recent sparse datagram could not have waited for `transmission_time`.
  [[nodiscard]] bool is_exceeded(TimePoint now, Duration transmission_time) const {
    return now < expiry_ && transmission_time > limit_;
  }

 private:
  /// The rest of the slack covers errors of the estimates.
  static constexpr double kSlackShare = 2.0 / 3;
  static constexpr Duration kMemoryDuration = 1s;

  Duration limit_{};  ///< The shortest recent one.
  TimePoint limit_time_ = kDistantPast;
  TimePoint expiry_ = kDistantPast;
};

}  // namespace mpdgram::send
