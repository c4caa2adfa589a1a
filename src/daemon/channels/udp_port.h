#pragma once

#include <span>

#include "daemon/channels/consumer_backlog.h"
#include "daemon/channels/port_registry.h"
#include "daemon/channels/port_set.h"

namespace mpdgram::daemon {

/// Adds the UDP channels of a robot or an operator to `ports`.
[[nodiscard]] Result<void> add_udp_port(PortSet& ports, std::span<const ChannelConfig> configs);

/// Adds the UDP channels of a gateway worker, which opens a robot's sockets at its first event.
[[nodiscard]] Result<void> add_udp_port(PortSet& ports, std::span<const ChannelConfig> configs,
                                        PortRegistry& registry,
                                        std::shared_ptr<BacklogRegistry> backlogs);

}  // namespace mpdgram::daemon
