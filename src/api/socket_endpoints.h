#pragma once

// The public factories with the internal interfaces and a choice of clock.

#include "api/internal_endpoint.h"
#include "runtime/io/clock.h"
#include "runtime/membership/gateway_learner.h"

namespace mpdgram::api {

/// Without `membership.store`, the robot has its own, in its state directory.
[[nodiscard]] Result<std::unique_ptr<InternalRobot>> open_socket_robot(
    const RobotConfig& config, const io::Clock& clock,
    membership::MembershipOptions membership = {});

[[nodiscard]] Result<std::vector<std::unique_ptr<InternalGateway>>> open_socket_gateways(
    const GatewayConfig& config, std::size_t worker_count, const io::Clock& clock);

}  // namespace mpdgram::api
