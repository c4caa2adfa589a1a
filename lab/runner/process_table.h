#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "lab/process/child_process.h"
#include "lab/runner/host_context.h"
#include "lab/runner/process_plan.h"

namespace mpdgram::runner {

/// Totals over the robots and gateways of one host.
struct EndpointCounts {
  std::size_t running_count = 0;
  std::size_t open_count = 0;
  std::size_t running_robot_count = 0;
  std::size_t connected_robot_count = 0;
  std::uint64_t offered_count = 0;
  std::uint64_t delivered_count = 0;
};

/// The robot and gateway processes of one host. Applies the scenario's process faults, and records
/// each for the checker.
class ProcessTable {
 public:
  /// Incarnations continue after those of `earlier_attempts`.
  ProcessTable(const HostContext& host, std::span<const Attempt> earlier_attempts);

  /// Starts the processes of `role` that exist at `scenario_time`, and schedules their later
  /// actions.
  void start_processes(history::ProcessRole role, Duration scenario_time);
  /// Returns the scenario time of the next action, or Duration::max().
  [[nodiscard]] Duration get_next_action_time() const;
  void apply_due_actions(Duration scenario_time);
  /// Records the processes that have ended. Returns a description of one that failed, if any.
  std::optional<std::string> collect_exits();
  /// Records that something outside the run kept every process of the host from running.
  void record_host_pause(history::TrueTime begin, history::TrueTime end);
  /// Kills the processes that the scenario left paused.
  void kill_paused_processes();
  /// Kills the remaining processes, and records each as a failure.
  void kill_hung_processes();

  [[nodiscard]] EndpointCounts count_endpoints() const;

 private:
  struct Process {
    ProcessPlan plan;
    std::vector<history::ProcessId> endpoints;  ///< Of the latest start.
    std::unique_ptr<process::ChildProcess> child;
    bool is_running = false;  ///< Started, and neither killed nor ended.
    bool is_paused = false;
  };

  struct ScheduledAction {
    Process* process = nullptr;
    scenario::ProcessActionKind kind{};
  };

  void apply_action(Process& process, scenario::ProcessActionKind kind);
  void start_process(Process& process);
  void kill_process(Process& process);
  void record_transition(const Process& process, history::Transition transition,
                         history::TrueTime time = read_true_time());
  [[nodiscard]] const std::string& get_name(const Process& process) const;

  const HostContext& host_;
  std::unique_ptr<history::Recorder> recorder_;
  std::vector<Process> processes_;
  std::multimap<Duration, ScheduledAction> actions_;
  std::map<std::pair<history::ProcessRole, std::uint32_t>, std::uint32_t> next_incarnations_;
};

}  // namespace mpdgram::runner
