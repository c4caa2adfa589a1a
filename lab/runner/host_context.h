#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "lab/application/fleet_identity.h"
#include "lab/runner/attempt.h"
#include "lab/runner/shared_status.h"

namespace mpdgram::runner {

/// What the supervisor prepares once, and its child processes inherit.
struct HostContext {
  const RunPlan& plan;
  Attempt attempt;
  SharedStatus status{plan.scenario};
  std::vector<Peer> robots =
      make_test_peers(plan.scenario.seed, lab::ProcessRole::robot, plan.scenario.robot_count);
  std::vector<Peer> gateways =
      make_test_peers(plan.scenario.seed, lab::ProcessRole::gateway, plan.scenario.gateway_count);

  [[nodiscard]] const std::string& get_name(lab::ProcessRole role, std::uint32_t index) const {
    return (role == lab::ProcessRole::robot ? robots : gateways)[index].name;
  }
  [[nodiscard]] std::filesystem::path get_state_directory(lab::ProcessId process) const {
    return plan.options.state_directory / get_name(process.role, process.index);
  }
};

}  // namespace mpdgram::runner
