#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "lab/history/history.h"

namespace mpdgram::checker {

/// The half-open interval [begin, end) on the true clock.
struct TimeSpan {
  history::TrueTime begin{};
  history::TrueTime end = history::kEndOfTime;
  [[nodiscard]] bool contains(history::TrueTime time) const { return begin <= time && time < end; }
};

/// Returns the length of the part of `span` that is in none of `excluded_spans`.
[[nodiscard]] Duration measure_outside(TimeSpan span, std::vector<TimeSpan> excluded_spans);

struct ProcessLifetime {
  history::TrueTime kill_time = history::kEndOfTime;
  history::TrueTime finish_time = history::kEndOfTime;
  std::vector<TimeSpan> pauses;
  std::vector<TimeSpan> stalls;

  /// Whether the process must report every outcome, gap and reset.
  [[nodiscard]] bool is_finished() const { return finish_time != history::kEndOfTime; }
  [[nodiscard]] history::TrueTime get_end_time() const { return std::min(kill_time, finish_time); }
};

/// When the traffic started, and when each process ran.
class Lifecycle {
 public:
  /// `streams` is StreamIndex::without_robot.
  explicit Lifecycle(std::span<const history::RecordStream* const> streams);

  /// Returns nothing if no application recorded the start of traffic.
  [[nodiscard]] std::optional<history::TrueTime> get_traffic_start() const {
    return traffic_start_;
  }
  [[nodiscard]] const ProcessLifetime& get_lifetime(history::ProcessId process) const;
  /// Returns how much of `span` passed while `process` was neither paused, stalled nor ended.
  [[nodiscard]] Duration measure_running_time(history::ProcessId process, TimeSpan span) const;
  /// Returns the first incarnation of a robot or gateway that had not ended at `time`.
  [[nodiscard]] history::ProcessId find_incarnation(history::ProcessRole role, std::uint32_t index,
                                                    history::TrueTime time) const;
  /// Returns the processes whose records stop without a recorded kill, pause or finish. They count
  /// as killed at their last record.
  [[nodiscard]] const std::vector<history::ProcessId>& get_crashed_processes() const {
    return crashed_;
  }

 private:
  void apply_transition(history::TrueTime time, const history::LifecycleRecord& record);

  std::optional<history::TrueTime> traffic_start_;
  std::map<history::ProcessId, ProcessLifetime> lifetimes_;
  std::vector<history::ProcessId> crashed_;
};

}  // namespace mpdgram::checker
