#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "mpdgram/statistics.h"

namespace mpdgram::connection {

/// Decides when a path that answers, but carries too little, tries a new source port. A carrier may
/// police or shape one flow, which looks like a slow link. So the attempts back off exponentially.
class ThrottleDetector {
 public:
  static constexpr std::chrono::seconds kSampleInterval{2};

  /// The datagrams of all paths together.
  struct ConnectionLoad {
    std::uint64_t sent_count = 0;
    std::uint64_t refused_count = 0;          ///< For lack of capacity.
    std::optional<std::uint32_t> peer_limit;  ///< Per second.
  };

  [[nodiscard]] bool is_sample_due(TimePoint now) const { return now >= sample_time_; }

  /// Call it when a sample is due. Returns true if `path` should change its source port now.
  [[nodiscard]] bool check_path(TimePoint now, const ConnectionLoad& load,
                                const PathStatistics& path) {
    sample_time_ = now + kSampleInterval;
    const Sample sample{path.subflow_id, path.datagrams_sent + load.refused_count,
                        path.packets_lost + load.refused_count, load.sent_count};
    const Sample previous = std::exchange(sample_, sample);
    const std::uint64_t missed_count = sample.missed_count - previous.missed_count;
    // An overloaded gateway explains the misses, and would have to validate every new port.
    const std::uint64_t send_rate =
        (sample.connection_sent_count - previous.connection_sent_count) / kSampleInterval.count();
    const bool is_at_peer_limit = load.peer_limit && 2 * send_rate >= *load.peer_limit;
    const bool is_throttled =
        sample.subflow_id == previous.subflow_id && !is_at_peer_limit &&
        missed_count >= kMinMissedCount &&
        100 * missed_count >= kMinMissedPercent * (sample.offered_count - previous.offered_count);
    // A single sample may cover a handover or the failure of another path.
    if (!std::exchange(is_throttled_, is_throttled) || !is_throttled ||
        now < change_time_ + retry_delay_) {
      return false;
    }
    const bool has_recovered = now >= change_time_ + retry_delay_ + kMaxRetryDelay;
    retry_delay_ = has_recovered ? kMinRetryDelay : std::min(2 * retry_delay_, kMaxRetryDelay);
    change_time_ = now;
    return true;
  }

 private:
  struct Sample {
    std::uint16_t subflow_id = 0;
    std::uint64_t offered_count = 0;
    std::uint64_t missed_count = 0;
    std::uint64_t connection_sent_count = 0;
  };

  static constexpr std::uint64_t kMinMissedCount = 4;
  static constexpr std::uint64_t kMinMissedPercent = 5;
  static constexpr Duration kMinRetryDelay = std::chrono::seconds{6};
  static constexpr Duration kMaxRetryDelay = std::chrono::seconds{60};

  Sample sample_;
  TimePoint sample_time_ = TimePoint::min();
  bool is_throttled_ = false;
  TimePoint change_time_ = TimePoint::min();
  Duration retry_delay_ = kMinRetryDelay;
};

}  // namespace mpdgram::connection
