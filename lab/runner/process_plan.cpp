#include "lab/runner/process_plan.h"

#include <map>

namespace mpdgram::runner {

bool ProcessPlan::is_started_at(Duration scenario_time) const {
  using enum scenario::ProcessActionKind;
  bool is_started = actions.empty() || actions.front().kind != start;
  for (const TimedAction& action : actions) {
    if (action.time < scenario_time) {
      is_started = action.kind != kill && action.kind != drain;
    }
  }
  return is_started;
}

std::vector<ProcessPlan> plan_processes(const RunPlan& plan) {
  std::map<std::pair<scenario::ProcessRole, std::uint32_t>, std::vector<TimedAction>> actions;
  for (const scenario::ProcessAction& action : make_process_actions(plan.scenario)) {
    if (action.role != scenario::ProcessRole::gateway ||
        !plan.options.has_external_gateway_faults) {
      actions[{action.role, action.index}].push_back({action.time, action.kind});
    }
  }
  std::vector<ProcessPlan> processes;
  for (const std::uint32_t robot : plan.local_robots) {
    if (plan.options.has_daemons) {
      // A generator applies the actions of its robots itself.
      const std::size_t index = plan.get_generator_index(robot);
      processes.resize(std::max(processes.size(), index + 1));
      processes[index].indices.push_back(robot);
      continue;
    }
    const auto& robot_actions = actions[{scenario::ProcessRole::robot, robot}];
    if (processes.empty() || processes.back().actions != robot_actions ||
        processes.back().indices.size() == plan.options.robots_per_process) {
      processes.push_back({history::ProcessRole::robot, {}, robot_actions});
    }
    processes.back().indices.push_back(robot);
  }
  for (const std::uint32_t gateway : plan.local_gateways) {
    processes.push_back({history::ProcessRole::gateway,
                         {gateway},
                         actions[{scenario::ProcessRole::gateway, gateway}]});
  }
  return processes;
}

}  // namespace mpdgram::runner
