#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "lab/application/fleet_identity.h"
#include "lab/runner/attempt.h"
#include "lab/runner/shared_status.h"
#include "lab/simulator/simulated_worker.h"

namespace mpdgram::runner {

/// What the supervisor prepares once, and its child processes inherit.
struct HostContext {
  const RunPlan& plan;
  Attempt attempt;
  SharedStatus status{plan.scenario};
  simulator::FleetDefinition fleet{plan.scenario, plan.policy};

  [[nodiscard]] const std::string& get_name(history::ProcessRole role, std::uint32_t index) const {
    return (role == history::ProcessRole::robot ? fleet.robots : fleet.gateways)[index].name;
  }
  [[nodiscard]] std::filesystem::path get_state_directory(history::ProcessId process) const {
    return plan.options.state_directory / get_name(process.role, process.index);
  }
};

}  // namespace mpdgram::runner
