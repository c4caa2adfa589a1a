#include "lab/runner/process_table.h"

#include <sys/wait.h>

#include <csignal>

#include <fmt/format.h>

#include "base/duration_math.h"
#include "lab/runner/endpoint_process.h"

namespace mpdgram::runner {

ProcessTable::ProcessTable(const HostContext& host, std::span<const Attempt> earlier_attempts)
    : host_(host), recorder_(host.attempt.create_recorder({history::ProcessRole::harness}, 0)) {
  for (ProcessPlan& plan : plan_processes(host.plan)) {
    processes_.push_back({.plan = std::move(plan)});
  }
  for (const Attempt& attempt : earlier_attempts) {
    for (const auto& [path, process] : attempt.list_history_files()) {
      std::uint32_t& next = next_incarnations_[{process.role, process.index}];
      next = std::max(next, process.incarnation + 1);
    }
  }
}

void ProcessTable::start_processes(history::ProcessRole role, Duration scenario_time) {
  for (Process& process : processes_) {
    if (process.plan.role != role) {
      continue;
    }
    if (process.plan.is_started_at(scenario_time)) {
      start_process(process);
    }
    for (const TimedAction& action : process.plan.actions) {
      if (action.time >= scenario_time) {
        actions_.insert({action.time, {&process, action.kind}});
      }
    }
  }
}

Duration ProcessTable::get_next_action_time() const {
  return actions_.empty() ? Duration::max() : actions_.begin()->first;
}

void ProcessTable::apply_due_actions(Duration scenario_time) {
  while (get_next_action_time() <= scenario_time) {
    const ScheduledAction action = actions_.extract(actions_.begin()).mapped();
    apply_action(*action.process, action.kind);
  }
}

std::optional<std::string> ProcessTable::collect_exits() {
  std::optional<std::string> failure;
  for (Process& process : processes_) {
    const auto wait_status = process.child ? process.child->poll_exit() : std::nullopt;
    if (!wait_status || !std::exchange(process.is_running, false) || *wait_status == 0) {
      continue;
    }
    record_transition(process, history::Transition::killed);
    const auto description =
        fmt::format("{} {}", get_name(process), process::describe_exit(*wait_status));
    if (host_.plan.has_host_list() && WTERMSIG(*wait_status) == SIGKILL) {
      host_.attempt.record_external_fault(description);
    } else {
      host_.attempt.record_process_failure(description);
      failure = description;
    }
  }
  return failure;
}

void ProcessTable::record_host_pause(history::TrueTime begin, history::TrueTime end) {
  for (const Process& process : processes_) {
    if (process.is_running && !process.is_paused) {
      record_transition(process, history::Transition::paused, begin);
      record_transition(process, history::Transition::resumed, end);
    }
  }
  host_.attempt.record_external_fault(fmt::format("host {} was paused or starved for {:.1f} s",
                                                  host_.plan.options.host_index,
                                                  to_seconds(end - begin)));
}

void ProcessTable::kill_paused_processes() {
  for (Process& process : processes_) {
    if (process.is_running && process.is_paused) {
      kill_process(process);
    }
  }
}

void ProcessTable::kill_hung_processes() {
  for (Process& process : processes_) {
    if (process.is_running) {
      kill_process(process);
      host_.attempt.record_process_failure(get_name(process) + " did not exit after the run");
    }
  }
}

EndpointCounts ProcessTable::count_endpoints() const {
  EndpointCounts counts;
  for (const Process& process : processes_) {
    const bool has_robots = process.is_running && process.plan.role == history::ProcessRole::robot;
    for (const history::ProcessId& endpoint : process.endpoints) {
      const EndpointStatus& status = host_.status.get_endpoint(endpoint.role, endpoint.index);
      counts.running_count += process.is_running;
      counts.open_count += process.is_running && status.is_open;
      counts.running_robot_count += has_robots;
      counts.connected_robot_count += has_robots && status.is_connected;
      counts.offered_count += status.offered_count;
      counts.delivered_count += status.delivered_count;
    }
  }
  return counts;
}

// A recorded pause contains the real one, so the checker never expects work from a stopped process.
void ProcessTable::apply_action(Process& process, scenario::ProcessActionKind kind) {
  using enum scenario::ProcessActionKind;
  if (!process.is_running && kind != start) {
    return;
  }
  switch (kind) {
    case start:
      start_process(process);
      break;
    case kill:
      kill_process(process);
      break;
    case pause:
      record_transition(process, history::Transition::paused);
      process.child->send_group_signal(SIGSTOP);
      process.is_paused = true;
      break;
    case resume:
      process.child->send_group_signal(SIGCONT);
      record_transition(process, history::Transition::resumed);
      process.is_paused = false;
      break;
    case drain:
      record_transition(process, history::Transition::draining);
      process.child->send_signal(SIGTERM);
      break;
  }
}

void ProcessTable::start_process(Process& process) {
  if (process.is_running) {
    kill_process(process);
  }
  process.child.reset();
  process.endpoints.clear();
  const history::ProcessRole role = process.plan.role;
  for (const std::uint32_t index : process.plan.indices) {
    process.endpoints.push_back({role, index, next_incarnations_[{role, index}]++});
  }
  process.child = std::make_unique<process::ChildProcess>(
      get_name(process), process::SessionMode::separate,
      [&] { run_endpoint_process(host_, process.endpoints); });
  process.is_running = true;
  process.is_paused = false;
}

void ProcessTable::kill_process(Process& process) {
  record_transition(process, history::Transition::killed);
  process.child->send_group_signal(SIGKILL);
  process.is_running = false;
}

void ProcessTable::record_transition(const Process& process, history::Transition transition,
                                     history::TrueTime time) {
  for (const history::ProcessId& endpoint : process.endpoints) {
    recorder_->append_record(
        {time, history::kNoRobot, history::LifecycleRecord{endpoint, transition}});
  }
}

const std::string& ProcessTable::get_name(const Process& process) const {
  return host_.get_name(process.plan.role, process.plan.indices.front());
}

}  // namespace mpdgram::runner
