#pragma once

#include <vector>

#include "lab/history/record.h"
#include "lab/runner/run_plan.h"
#include "lab/scenario/timeline.h"

namespace mpdgram::runner {

struct TimedAction {
  Duration time{};  ///< From the start of traffic.
  scenario::ProcessActionKind kind{};
  friend bool operator==(const TimedAction&, const TimedAction&) = default;
};

/// One operating-system process: a gateway, or some robots.
struct ProcessPlan {
  history::ProcessRole role = history::ProcessRole::robot;
  std::vector<std::uint32_t> indices;
  std::vector<TimedAction> actions;  ///< In order of time.

  /// Returns whether the process exists once the actions before `scenario_time` are applied.
  [[nodiscard]] bool is_started_at(Duration scenario_time) const;
};

/// Returns the processes of this host. Robots share a process only if they have the same actions,
/// because a signal affects all of them.
[[nodiscard]] std::vector<ProcessPlan> plan_processes(const RunPlan& plan);

}  // namespace mpdgram::runner
