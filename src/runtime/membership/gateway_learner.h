#pragma once

#include <functional>
#include <memory>

#include "core/robot/robot_core.h"
#include "runtime/membership/gateway_store.h"
#include "runtime/paths/path_discovery.h"

namespace mpdgram::membership {

/// Where an endpoint keeps the gateways that it learns, and which of them it uses.
struct MembershipOptions {
  std::shared_ptr<GatewayStore> store;
  std::function<bool(const GatewayAddress&)> is_in_scope = [](const GatewayAddress& /*gateway*/) {
    return true;
  };
};

/// Passes the lists that a robot core receives to a GatewayStore, and the store's gateways back.
class GatewayLearner {
 public:
  /// `core` must outlive the learner, and have exactly `configured_gateways`.
  GatewayLearner(robot::RobotCore& core, std::vector<GatewayAddress> configured_gateways,
                 MembershipOptions options);

  /// Returns true if the core has gained a gateway, whose addresses the paths must now find.
  [[nodiscard]] bool update_gateways(TimePoint now);
  /// Appends the destinations of the learned gateways to those of the configured ones.
  [[nodiscard]] std::vector<paths::PathSelector> extend_selectors(
      std::vector<paths::PathSelector> selectors) const;
  [[nodiscard]] const GatewayStore& get_store() const { return *options_.store; }

 private:
  void update_store(const std::optional<std::string>& list_text);
  [[nodiscard]] std::vector<robot::KnownGateway> make_table() const;

  robot::RobotCore& core_;
  MembershipOptions options_;
  std::vector<GatewayAddress> gateways_;  ///< Indexed by PeerId, so it only grows.
  std::optional<PeerId> current_gateway_;
  std::optional<std::uint64_t> applied_revision_;
};

}  // namespace mpdgram::membership
