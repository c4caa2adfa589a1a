#pragma once

// The test applications of a scenario with operators. They run the takeover logic of the daemons,
// and are its takeover::Host.

#include <memory>
#include <vector>

#include "api/internal_endpoint.h"
#include "lab/application/test_application.h"
#include "takeover/lease/lease.h"
#include "takeover/relay/robot_directory.h"

namespace mpdgram::application {

/// What the workers of one gateway process share. It must outlive their applications.
struct TakeoverProcess {
  scenario::ApplicationState application_state = scenario::ApplicationState::reading;
  /// By worker.
  std::vector<std::vector<takeover::RelayMessage>> relay_queues;
  takeover::RobotDirectory directory;
};

/// `stored_lease` must outlive the processes of the robot's host.
[[nodiscard]] std::unique_ptr<TestApplication> make_operated_robot_application(
    const ApplicationContext& context, api::InternalRobot& robot,
    std::optional<takeover::StoredLease>& stored_lease);
/// Must be called for the workers in the order of their indices.
[[nodiscard]] std::unique_ptr<TestApplication> make_relay_application(
    const ApplicationContext& context, api::InternalGateway& gateway, TakeoverProcess& process);
[[nodiscard]] std::unique_ptr<TestApplication> make_operator_application(
    const ApplicationContext& context, api::InternalStation& station);

}  // namespace mpdgram::application
