#pragma once

// A daemon's only message on a connection to its client socket. It passes the descriptors of one
// link for each worker, so that a client's datagrams cross no thread of the daemon.

#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "core/wire/capabilities.h"
#include "mpdgram/clock.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::ipc {

inline constexpr const char* kClientSocketName = "client.sock";

/// One end of a link between a client and a worker.
struct LinkDescriptors {
  io::FileDescriptor socket;        ///< For a MessageStream.
  io::FileDescriptor claim_memory;  ///< From create_shared_memory.
};

/// The peers that a daemon offers to its clients.
enum class PeerKind : std::uint8_t {
  robots,         ///< Of a gateway, which has no default peer.
  leased_robot,   ///< Of an operator that was started for one robot.
  gateways,       ///< Of a robot. They share one PeerId of the worker.
  chosen_robots,  ///< Of an operator that was started without a robot.
};

[[nodiscard]] inline bool has_many_peers(PeerKind kind) {
  return kind == PeerKind::robots || kind == PeerKind::chosen_robots;
}

struct AttachResponse {
  PeerKind peer_kind = PeerKind::robots;
  std::vector<LinkDescriptors> links;
  wire::Capabilities capabilities = wire::get_own_capabilities();  ///< The daemon's.
};

/// Returns both ends of a new link.
[[nodiscard]] Result<std::pair<LinkDescriptors, LinkDescriptors>> create_link();

[[nodiscard]] Result<void> send_attach_response(const io::FileDescriptor& connection,
                                                const AttachResponse& attach_response);
/// Makes the client's receive_attach response fail with `cause`.
void send_rejection(const io::FileDescriptor& connection, std::string_view cause);
/// `connection` must be readable, and must have been opened after `start_time`.
[[nodiscard]] Result<AttachResponse> receive_attach_response(const io::FileDescriptor& connection,
                                                             TimePoint start_time);

}  // namespace mpdgram::ipc
