#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/duration_math.h"

namespace mpdgram::gateway {

/// Detects a queue in front of a gateway, such as that of a virtual network interface, which its
/// sockets do not show: nearly all robots' packets then wait on all of their paths. The workers
/// share one, and it takes no lock.
///
/// That queue may be the carriers'. It limits this gateway's load only once another gateway has
/// accepted a robot for it (journal/ingress-queue.md).
class IngressMonitor {
 public:
  struct Counts {
    int measured = 0;
    int delayed = 0;

    /// `queue_delay` is from Transfer::find_common_queue_delay.
    void add_robot(std::optional<Duration> queue_delay) {
      measured += queue_delay ? 1 : 0;
      delayed += queue_delay >= kMinQueueDelay ? 1 : 0;
    }
  };

  /// `previous` is from the same worker's previous call.
  void publish_counts(Counts previous, Counts current) {
    measured_count_ += current.measured - previous.measured;
    delayed_count_ += current.delayed - previous.delayed;
  }
  [[nodiscard]] bool has_queue() const {
    const int delayed_count = delayed_count_;
    return delayed_count >= kMinDelayedCount && delayed_count >= kMinDelayedRatio * measured_count_;
  }

  /// Call it when a robot leaves because of the queue, while the gateway has `load`.
  void limit_load(TimePoint now, std::int64_t load) {
    max_load_ = kMaxLoadRatio * static_cast<double>(load);
    limit_end_time_ = now + kLimitDuration;
  }
  /// Returns true unless `load` is likely to cause a queue.
  [[nodiscard]] bool has_capacity(TimePoint now, std::int64_t load) const {
    return !has_queue() && (now >= limit_end_time_.load() || static_cast<double>(load) < max_load_);
  }

 private:
  static constexpr Duration kMinQueueDelay = std::chrono::milliseconds{10};
  /// Fewer robots may all have congested links of their own.
  static constexpr int kMinDelayedCount = 4;
  static constexpr double kMinDelayedRatio = 0.7;
  static constexpr double kMaxLoadRatio = 0.9;
  static constexpr Duration kLimitDuration = std::chrono::seconds{20};

  std::atomic<int> measured_count_ = 0;
  std::atomic<int> delayed_count_ = 0;
  std::atomic<double> max_load_ = 0;
  std::atomic<TimePoint> limit_end_time_ = TimePoint::min();
};

}  // namespace mpdgram::gateway
