#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "lab/history/history.h"

namespace mpdgram::lab {

/// The half-open interval [begin, end) on the true clock.
struct TimeSpan {
  TrueTime begin{};
  TrueTime end = kEndOfTime;
  [[nodiscard]] bool contains(TrueTime time) const { return begin <= time && time < end; }
};

/// Returns the length of the part of `span` that is in none of `excluded_spans`.
[[nodiscard]] Duration measure_outside(TimeSpan span, std::vector<TimeSpan> excluded_spans);

struct ProcessLifetime {
  TrueTime kill_time = kEndOfTime;
  TrueTime finish_time = kEndOfTime;
  std::vector<TimeSpan> pauses;

  /// Whether the process owes every outcome, gap and reset.
  [[nodiscard]] bool is_finished() const { return finish_time != kEndOfTime; }
  [[nodiscard]] TrueTime get_end_time() const { return std::min(kill_time, finish_time); }
};

/// When the traffic started, and when each process ran.
class Lifecycle {
 public:
  /// `streams` is StreamIndex::without_robot.
  explicit Lifecycle(std::span<const RecordStream* const> streams);

  /// Returns nothing if no application recorded the start of traffic.
  [[nodiscard]] std::optional<TrueTime> get_traffic_start() const { return traffic_start_; }
  [[nodiscard]] const ProcessLifetime& get_lifetime(ProcessId process) const;
  /// Returns how much of `span` passed while `process` was neither paused nor ended.
  [[nodiscard]] Duration measure_running_time(ProcessId process, TimeSpan span) const;
  /// Returns the first incarnation of a robot or gateway that had not ended at `time`.
  [[nodiscard]] ProcessId find_incarnation(ProcessRole role, std::uint32_t index,
                                           TrueTime time) const;
  /// Returns the processes whose records stop without a recorded kill, pause or finish. They count
  /// as killed at their last record.
  [[nodiscard]] const std::vector<ProcessId>& get_crashed_processes() const { return crashed_; }

 private:
  void apply_transition(TrueTime time, const LifecycleRecord& record);

  std::optional<TrueTime> traffic_start_;
  std::map<ProcessId, ProcessLifetime> lifetimes_;
  std::vector<ProcessId> crashed_;
};

}  // namespace mpdgram::lab
