#pragma once

// Finds the settings with which a daemon can start on no host, so that --check reports them too.

#include "daemon/config/config.h"

namespace mpdgram::daemon {

[[nodiscard]] Result<void> check_config(const GatewayServiceConfig& config);
[[nodiscard]] Result<void> check_config(const RobotServiceConfig& config);
[[nodiscard]] Result<void> check_config(const OperatorServiceConfig& config);

}  // namespace mpdgram::daemon
