#pragma once

#include <map>

#include "core/robot/robot_core.h"

namespace mpdgram::endpoint {

using LocalPaths = std::map<PathId, LocalPath>;

/// Returns where `path` sends to reach `gateway`, or nothing if it cannot reach it now.
[[nodiscard]] inline std::optional<SocketAddress> find_gateway_address(const LocalPath& path,
                                                                       PeerId gateway) {
  const auto index = static_cast<std::size_t>(gateway);
  if (path.link_state != LinkState::up || index >= path.gateway_addresses.size() ||
      path.gateway_addresses[index].family == AddressFamily::unspecified) {
    return std::nullopt;
  }
  return path.gateway_addresses[index];
}

}  // namespace mpdgram::endpoint
