#pragma once

// The public Robot and Gateway over a fleet core, for the socket runtime and the simulator alike.
//
// `core` and `paths` must stay valid until `driver` is destroyed, so `driver` may own them. The
// destructor of the result aborts the core, flushes `driver` and then destroys it.

#include <memory>

#include "api/driver.h"
#include "api/path_registry.h"
#include "fleet/gateway_core.h"
#include "fleet/robot_core.h"
#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"

namespace mpdgram::api {

[[nodiscard]] std::unique_ptr<Robot> make_robot_adapter(fleet::RobotCore& core, PathRegistry& paths,
                                                        std::unique_ptr<Driver> driver);

[[nodiscard]] std::unique_ptr<Gateway> make_gateway_adapter(fleet::GatewayCore& core,
                                                            const SocketAddress& listen_address,
                                                            std::unique_ptr<Driver> driver);

}  // namespace mpdgram::api
