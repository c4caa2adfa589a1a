#pragma once

#include <map>
#include <span>
#include <string>

#include "base/rate_limiter.h"
#include "core/endpoint/log_batcher.h"
#include "mpdgram/statistics.h"

namespace mpdgram::endpoint {

/// A path on which nothing has arrived for longer has failed, whatever its sending direction does.
inline constexpr Duration kMaxPathSilence = std::chrono::seconds{6};
/// The `detail` of a path's EventRecord when the path carries traffic, and when it has ceased to
/// exist. Every other `detail` starts with the name of a PathStatus.
inline constexpr std::string_view kWorkingPathDetail = "up";
inline constexpr std::string_view kRemovedPathDetail = "removed";

/// Returns the status of `path` with its receiving direction taken into account.
[[nodiscard]] inline PathStatus get_two_way_status(const PathStatistics& path) {
  return path.receive_silence > kMaxPathSilence ? PathStatus::failed : path.status;
}

/// Logs the changes of one connection's paths and reachability, and its losses and drops. However
/// much a path flaps, it causes about two records per second: one of its status and one of its
/// losses (journal/incident-events.md).
class IncidentDetector {
 public:
  /// `log` must outlive the detector.
  IncidentDetector(ConnectionId connection_id, LogBatcher& log)
      : connection_id_(connection_id), log_(log) {}

  /// Logs what has changed since the previous call. It reads only `is_reachable`, the drop counts
  /// and `paths` of `state`.
  void check_state(TimePoint now, const ConnectionStatistics& state);
  /// Logs that no packet arrived on the path `name` from `start_time` until `now`, unless
  /// check_state has seen a part of that outage. The next check_state logs its end.
  void record_ended_outage(TimePoint now, const std::string& name, TimePoint start_time);

 private:
  /// How much of a counter has been recorded.
  struct RecordedCount {
    std::uint64_t value = 0;
    RateLimiter limiter;
  };
  struct PathHistory {
    std::uint16_t subflow_id = 0;
    TimePoint suspect_time = kNever;  ///< Since when the path has been `suspect`.
    std::string_view status;
    TimePoint change_time;  ///< Of `status`.
    /// The changes of `status` since the last record of it.
    std::uint64_t change_count = 0;
    RateLimiter limiter;
    RecordedCount lost_packets;
  };

  /// `path` is null if the path with `name` has ceased to exist.
  void check_path(TimePoint now, const std::string& name, const PathStatistics* path,
                  PathHistory& history);
  void record_increase(TimePoint now, EventKind kind, std::string_view subject, std::uint64_t value,
                       RecordedCount& recorded);

  bool is_reachable_ = true;
  ConnectionId connection_id_;
  LogBatcher& log_;
  std::map<std::string, PathHistory> paths_;
  std::array<RecordedCount, kDropReasonCount> drops_;
};

}  // namespace mpdgram::endpoint
