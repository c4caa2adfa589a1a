#pragma once

// The public Robot and Gateway over a fleet core, for the socket runtime and the simulator alike.
//
// `core` and `paths` must stay valid until `driver` is destroyed, so `driver` may own them. The
// destructor of the result aborts the core, flushes `driver` and then destroys it.

#include <memory>

#include "core/gateway/gateway_core.h"
#include "core/robot/robot_core.h"
#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"
#include "runtime/driver/driver.h"
#include "runtime/paths/path_registry.h"

namespace mpdgram::api {

[[nodiscard]] std::unique_ptr<Robot> make_robot_adapter(robot::RobotCore& core,
                                                        paths::PathRegistry& paths,
                                                        std::unique_ptr<driver::Driver> driver);

[[nodiscard]] std::unique_ptr<Gateway> make_gateway_adapter(gateway::GatewayCore& core,
                                                            const SocketAddress& listen_address,
                                                            std::unique_ptr<driver::Driver> driver);

}  // namespace mpdgram::api
