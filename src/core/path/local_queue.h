#pragma once

#include <cmath>
#include <utility>

#include "core/path/path_estimate.h"

namespace mpdgram::path {

/// The queue of a robot's modem or qdisc, from reports of its length. It shows a dip or a stall of
/// the link a round trip before feedback does (journal/local-queue.md).
class LocalQueue {
 public:
  void handle_packet_sent(TimePoint now, double size) {
    start_time_ = bytes_ > 0 ? start_time_ : now;
    bytes_ += size;
  }

  void add_report(TimePoint now, double bytes) {
    // The rate is measured only while the queue is not empty, over about 30 ms.
    const double seconds = to_seconds(now - std::exchange(start_time_, now));
    const double retention = std::exp(-seconds / 0.03);
    const double drained_bytes = std::max(std::exchange(bytes_, bytes) - bytes, 0.0);
    const bool is_busy = bytes > 0 && now < expiry_;
    busy_seconds_ = is_busy ? busy_seconds_ * retention + seconds : 0;
    drained_bytes_ = is_busy ? drained_bytes_ * retention + drained_bytes : 0;
    expiry_ = now + 100ms;
    // The queue has existed for 15 ms, and needs over 25 ms at the measured rate.
    if (busy_seconds_ > 0.015 && bytes * busy_seconds_ > 0.025 * drained_bytes_) {
      congestion_time_ = now;
    }
  }

  /// Raises the delays of `estimate` to those of this queue. The bottleneck may be elsewhere, so a
  /// short queue does not lower them.
  void raise_delays(TimePoint now, PathEstimate& estimate) const {
    if (now >= expiry_) {
      return;
    }
    estimate.local_congestion_time = congestion_time_;
    // One packet at the link's usual rate bounds the result at the start and during a stall.
    const double rate = (drained_bytes_ + congestion::kSegmentSize) /
                        (busy_seconds_ + congestion::kSegmentSize / estimate.capacity);
    estimate.backlog = std::max(estimate.backlog, start_time_ + from_seconds(bytes_ / rate) - now);
    estimate.earliest_delay = estimate.base_delay + estimate.backlog + estimate.link_time;
    estimate.predicted_delay = std::max(estimate.predicted_delay, estimate.earliest_delay);
  }

 private:
  /// The latest report plus the packets since, and when the link started to transmit them.
  double bytes_ = 0;
  TimePoint start_time_ = kDistantPast;
  TimePoint expiry_ = kDistantPast;
  TimePoint congestion_time_ = kDistantPast;
  double busy_seconds_ = 0;
  double drained_bytes_ = 0;
};

}  // namespace mpdgram::path
