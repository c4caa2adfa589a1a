#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "daemon/clients/client_record.h"
#include "daemon/common/mailbox.h"
#include "runtime/io/unix_socket.h"
#include "runtime/ipc/attach_response.h"

namespace mpdgram::daemon {

inline constexpr std::size_t kMaxClientCount = 128;

/// A worker's end of the link to a new client.
struct ClientLink {
  ipc::LinkDescriptors descriptors;
  /// The client counts towards kMaxClientCount while any worker has this pointer.
  std::shared_ptr<ClientRecord> record;
};

using ClientMailbox = Mailbox<std::shared_ptr<ClientLink>>;

/// Accepts local clients on a thread of its own, and links each of them to every worker.
class ClientListener {
 public:
  [[nodiscard]] static Result<std::shared_ptr<ClientListener>> open(
      const std::filesystem::path& socket_path, std::size_t worker_count, ipc::PeerKind peer_kind);

  ClientListener(io::UnixListener socket, std::vector<std::unique_ptr<ClientMailbox>> mailboxes,
                 ipc::PeerKind peer_kind);

  [[nodiscard]] ClientMailbox& get_mailbox(std::size_t worker_index) {
    return *mailboxes_[worker_index];
  }

  /// Rejects a client if the links of all clients would need more than `count` descriptors.
  void set_descriptor_budget(std::size_t count) { descriptor_budget_ = count; }

 private:
  void accept_clients(const std::stop_token& stop_token);
  Result<void> attach_client(const io::FileDescriptor& connection,
                             const std::shared_ptr<ClientRecord>& record);

  io::UnixListener socket_;
  std::vector<std::unique_ptr<ClientMailbox>> mailboxes_;
  ipc::PeerKind peer_kind_;
  std::vector<std::weak_ptr<ClientRecord>> records_;
  std::atomic<std::size_t> descriptor_budget_ = SIZE_MAX;
  std::jthread thread_;
};

}  // namespace mpdgram::daemon
