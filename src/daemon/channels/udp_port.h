#pragma once

#include <span>

#include "daemon/channels/port_registry.h"
#include "daemon/ports/port_set.h"

namespace mpdgram::daemon {

/// What the UDP channels of all workers of a gateway share.
struct SharedChannelState {
  explicit SharedChannelState(const std::filesystem::path& state_directory)
      : ports(state_directory) {}

  PortRegistry ports;
  ConsumerRegistry consumers;
};

/// Adds UDP channels to `ports`. `shared` is null on a robot or an operator. A gateway's worker
/// opens a robot's sockets at its first event.
[[nodiscard]] Result<void> add_udp_port(
    PortSet& ports, std::span<const ChannelConfig> configs, SharedChannelState* shared = nullptr,
    Result<std::unique_ptr<ChannelHost>> host = open_system_host());

}  // namespace mpdgram::daemon
