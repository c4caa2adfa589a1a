#pragma once

// The entry points of the daemons. Each must be called while the process has one thread, and
// returns after SIGTERM or SIGINT. `config` must have passed complete_config.

#include "daemon/config/config.h"

namespace mpdgram::daemon {

[[nodiscard]] Result<void> run_gateway(const GatewayServiceConfig& config);
[[nodiscard]] Result<void> run_robot(const RobotServiceConfig& config);
/// Also fails if the lease is not acquired in time, or passes to another operator.
[[nodiscard]] Result<void> run_operator(const OperatorServiceConfig& config);

}  // namespace mpdgram::daemon
