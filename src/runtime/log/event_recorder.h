#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/log_record.h"
#include "base/rate_limiter.h"
#include "mpdgram/statistics.h"

namespace mpdgram::log {

/// Derives the EventRecords of one connection from periodic samples of its statistics. However much
/// a path flaps, it causes about two records per second: one of its status and one of its losses.
class EventRecorder {
 public:
  explicit EventRecorder(ConnectionId connection_id) : connection_id_(connection_id) {}

  /// Returns what has changed since the previous sample. The records have no time yet.
  [[nodiscard]] std::vector<EventRecord> add_sample(TimePoint now,
                                                    const ConnectionStatistics& sample);

 private:
  /// How much of a counter has been recorded.
  struct RecordedCount {
    std::uint64_t value = 0;
    RateLimiter limiter;
  };
  struct PathHistory {
    std::uint16_t subflow_id = 0;
    bool was_suspect = false;
    std::string_view sampled_status;
    /// The changes of `sampled_status` since the last record of it.
    std::uint64_t change_count = 0;
    RateLimiter limiter;
    RecordedCount lost_packets;
  };

  void sample_paths(TimePoint now, std::span<const PathStatistics> paths);
  void record_status(TimePoint now, const std::string& name, std::string_view status,
                     PathHistory& history);
  void record_increase(TimePoint now, EventKind kind, std::string_view subject, std::uint64_t value,
                       RecordedCount& recorded);
  void add_record(EventKind kind, std::string_view subject, std::string_view detail,
                  std::uint64_t count);

  ConnectionId connection_id_;
  bool is_reachable_ = true;
  std::map<std::string, PathHistory> paths_;
  std::array<RecordedCount, kDropReasonCount> drops_;
  std::vector<EventRecord> records_;
};

}  // namespace mpdgram::log
