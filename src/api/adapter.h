#pragma once

// The public Robot and Gateway over a fleet core, for the socket runtime and the simulator alike.
//
// `core` and `paths` must stay valid until `driver` is destroyed, so `driver` may own them. The
// destructor of the result aborts the core, flushes `driver` and then destroys it.

#include <memory>

#include "api/internal_endpoint.h"
#include "core/gateway/gateway_core.h"
#include "core/membership/fleet_identity.h"
#include "core/robot/robot_core.h"
#include "core/station/station_core.h"
#include "runtime/driver/driver.h"
#include "runtime/paths/path_registry.h"

namespace mpdgram::api {

[[nodiscard]] std::unique_ptr<InternalRobot> make_robot_adapter(
    robot::RobotCore& core, paths::PathRegistry& paths, std::unique_ptr<driver::Driver> driver);

[[nodiscard]] std::unique_ptr<InternalStation> make_station_adapter(
    station::StationCore& core, std::unique_ptr<driver::Driver> driver);

[[nodiscard]] std::unique_ptr<InternalGateway> make_gateway_adapter(
    gateway::GatewayCore& core, const SocketAddress& listen_address,
    std::unique_ptr<driver::Driver> driver, membership::FleetIdentity fleet = {});

}  // namespace mpdgram::api
