#pragma once

// The ApplicationPort of the local clients.

#include <functional>

#include "daemon/clients/client_listener.h"
#include "daemon/clients/daemon_control.h"
#include "daemon/ports/port_set.h"

namespace mpdgram::daemon {

template <typename Config>
[[nodiscard]] std::filesystem::path get_client_socket_path(const Config& config) {
  return config.client_socket_path.empty()
             ? config.endpoint.state_directory / ipc::kClientSocketName
             : config.client_socket_path;
}

/// Returns the current identity of a peer of a PortSet. Only that of a robot's gateway changes: it
/// is the gateway of the latest Connected or Rejected event.
using PeerResolver = std::function<Peer(PeerId)>;

/// Listens at `socket_path`, and adds the clients to the `ports` of a robot or an operator.
/// Without `control`, which must outlive `ports`, the requests of DaemonControl fail.
[[nodiscard]] Result<void> add_client_port(PortSet& ports, const std::filesystem::path& socket_path,
                                           ipc::PeerKind peer_kind, PeerResolver resolve_peer,
                                           DaemonControl* control = nullptr);

/// Adds the clients of `listener` to the `ports` of the worker that runs `gateway`.
[[nodiscard]] Result<void> add_client_port(PortSet& ports, std::shared_ptr<ClientListener> listener,
                                           std::size_t worker_index, const Endpoint* gateway);

/// Adds the clients whose links arrive in `mailbox`.
[[nodiscard]] Result<void> add_client_port(PortSet& ports, std::shared_ptr<ClientMailbox> mailbox,
                                           ipc::PeerKind peer_kind, PeerResolver resolve_peer,
                                           DaemonControl* control = nullptr);

}  // namespace mpdgram::daemon
