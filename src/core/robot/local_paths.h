#pragma once

#include <map>

#include "core/endpoint/session.h"
#include "core/robot/robot_core.h"

namespace mpdgram::robot {

using LocalPaths = std::map<PathId, LocalPath>;

/// Returns where `path` sends to reach `gateway`. The result is empty if it cannot reach it now.
[[nodiscard]] inline std::span<const SocketAddress> get_gateway_addresses(const LocalPath& path,
                                                                          PeerId gateway) {
  const auto index = static_cast<std::size_t>(gateway);
  if (path.link_state != LinkState::up || index >= path.gateway_addresses.size()) {
    return {};
  }
  return path.gateway_addresses[index];
}

/// Returns the first result of get_gateway_addresses, if there is one.
[[nodiscard]] inline std::optional<SocketAddress> find_gateway_address(const LocalPath& path,
                                                                       PeerId gateway) {
  const auto addresses = get_gateway_addresses(path, gateway);
  return addresses.empty() ? std::nullopt : std::optional{addresses.front()};
}

/// Passes the new or changed `path` to `session`.
void apply_path(TimePoint now, endpoint::Session& session, PathId path_id, const LocalPath& path);
/// Returns the statistics of a `path` that has no subflow.
[[nodiscard]] PathStatistics make_unconnected_statistics(const LocalPath& path,
                                                         bool has_connection);

}  // namespace mpdgram::robot
