#pragma once

#include <map>
#include <memory>
#include <string>
#include <thread>

#include "api/internal_endpoint.h"
#include "core/membership/gateway_groups.h"
#include "daemon/status/snapshot.h"
#include "runtime/driver/gateway_store.h"
#include "runtime/io/poller.h"
#include "runtime/log/run.h"
#include "takeover/operator/takeover_client.h"

namespace mpdgram::daemon {

/// The sockets and the status of an operator's connection to one gateway.
struct GatewayLink {
  std::unique_ptr<api::InternalRobot> endpoint;
  takeover::Link* link = nullptr;
  ConnectionSnapshot state;
  std::size_t group = 0;  ///< The gateway's number in GatewayGroups.
  bool is_listed = true;  ///< False if the gateway list omits the gateway.
};

/// An operator's connections to all gateways, by poller token. Their addresses are stable.
class GatewayLinks {
 public:
  /// Each link is added to `client`, which is not used before open_links.
  GatewayLinks(io::Poller& poller, std::uint64_t first_token, takeover::TakeoverClient& client)
      : poller_(poller), client_(client), next_token_(first_token) {}

  /// Adds one link for each gateway of `config`, and for each that was learned earlier.
  [[nodiscard]] Result<void> open_links(const RobotConfig& config);
  /// Adds links to newly learned gateways. The link to a revoked one stays open without a
  /// connection, because it may have to ask for a correction.
  void update_links(TimePoint now);

  [[nodiscard]] GatewayLink& get_link(std::uint64_t token) { return links_.at(token); }
  [[nodiscard]] auto begin() const { return links_.begin(); }
  [[nodiscard]] auto end() const { return links_.end(); }

 private:
  /// `config` has the link's gateway and paths, and the operator's state directory and capture
  /// file.
  [[nodiscard]] Result<void> add_link(RobotConfig config);
  void add_learned_link(const GatewayAddress& gateway);
  [[nodiscard]] std::size_t assign_group(const GatewayAddress& gateway);
  [[nodiscard]] bool needs_link(std::size_t group) const;

  io::Poller& poller_;
  takeover::TakeoverClient& client_;
  std::uint64_t next_token_;
  RobotConfig config_;
  std::shared_ptr<driver::GatewayStore> store_;  ///< Shared by the endpoints of all links.
  std::shared_ptr<log::Run> run_;                ///< Likewise.
  membership::GatewayGroups groups_;
  std::uint64_t applied_revision_ = 0;
  TimePoint next_update_time_ = TimePoint::min();
  std::map<std::uint64_t, GatewayLink> links_;
  std::jthread retention_thread_;
};

}  // namespace mpdgram::daemon
