#pragma once

// The public factories with the internal interfaces and a choice of clock.

#include <functional>

#include "api/internal_endpoint.h"
#include "runtime/driver/gateway_store.h"
#include "runtime/io/clock.h"
#include "runtime/log/run.h"

namespace mpdgram::api {

/// For the endpoints of an operator, which share what they learn and use one gateway each.
struct MembershipOptions {
  /// Null: the endpoint has its own, in its state directory.
  std::shared_ptr<driver::GatewayStore> store;
  /// See robot::RobotCoreConfig::is_in_scope.
  std::function<bool(const GatewayAddress&)> is_in_scope;
  /// Null: the endpoint has its own. Otherwise, it opens with log::DiskAccess::deferred.
  std::shared_ptr<log::Run> run;
};

[[nodiscard]] Result<std::unique_ptr<InternalRobot>> open_socket_robot(
    const RobotConfig& config, const io::Clock& clock, MembershipOptions membership = {});

[[nodiscard]] Result<std::vector<std::unique_ptr<InternalGateway>>> open_socket_gateways(
    const GatewayConfig& config, std::size_t worker_count, const io::Clock& clock);

}  // namespace mpdgram::api
