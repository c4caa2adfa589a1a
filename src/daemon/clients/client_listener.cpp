#include "daemon/clients/client_listener.h"

#include <sys/socket.h>

#include <functional>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {
namespace {

/// Without a free descriptor, accept fails while the socket stays readable.
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds{10};

std::shared_ptr<ClientRecord> make_client_record(const io::FileDescriptor& connection) {
  const ucred credentials = io::read_peer_credentials(connection);
  auto record = std::make_shared<ClientRecord>();
  record->process_id = credentials.pid;
  record->user_id = credentials.uid;
  record->name = fmt::format("client (pid {}, uid {})", credentials.pid, credentials.uid);
  return record;
}

}  // namespace

Result<std::shared_ptr<ClientListener>> ClientListener::open(
    const std::filesystem::path& socket_path, std::size_t worker_count, ipc::PeerKind peer_kind) {
  std::vector<std::unique_ptr<ClientMailbox>> mailboxes;
  while (mailboxes.size() < worker_count) {
    auto mailbox = ClientMailbox::open();
    if (!mailbox) {
      return tl::unexpected{mailbox.error()};
    }
    mailboxes.push_back(std::move(*mailbox));
  }
  return io::listen_at_path(socket_path).map([&](io::UnixListener socket) {
    return std::make_shared<ClientListener>(std::move(socket), std::move(mailboxes), peer_kind);
  });
}

ClientListener::ClientListener(io::UnixListener socket,
                               std::vector<std::unique_ptr<ClientMailbox>> mailboxes,
                               ipc::PeerKind peer_kind)
    : socket_(std::move(socket)),
      mailboxes_(std::move(mailboxes)),
      peer_kind_(peer_kind),
      thread_(io::start_background_thread(std::bind_front(&ClientListener::accept_clients, this))) {
}

void ClientListener::accept_clients(const std::stop_token& stop_token) {
  const std::stop_callback interrupt_wait{
      stop_token, [this] { shutdown(socket_.get_descriptor(), SHUT_RDWR); }};
  while (true) {
    io::wait_until_readable(socket_.get_descriptor(), io::kNoTimeout);
    if (stop_token.stop_requested()) {
      return;
    }
    const io::FileDescriptor connection = socket_.accept_connection();
    if (!connection.is_open()) {
      std::this_thread::sleep_for(kAcceptRetryInterval);
      continue;
    }
    const auto record = make_client_record(connection);
    if (const auto result = attach_client(connection, record); !result) {
      ipc::send_rejection(connection, result.error().message);
      log_message(LogLevel::warning, "{}: rejected: {}", record->name, result.error().message);
    }
  }
}

Result<void> ClientListener::attach_client(const io::FileDescriptor& connection,
                                           const std::shared_ptr<ClientRecord>& record) {
  std::erase_if(records_, [](const auto& entry) { return entry.expired(); });
  if (records_.size() >= kMaxClientCount) {
    return make_error("{} clients are attached, which is the limit", kMaxClientCount);
  }
  if ((records_.size() + 1) * mailboxes_.size() > descriptor_budget_) {
    return make_error(
        "the robots need the remaining file descriptors, and each client needs {}; "
        "raise the limit (ulimit -n, or LimitNOFILE in systemd)",
        mailboxes_.size());
  }
  ipc::AttachResponse attach_response{peer_kind_};
  std::vector<ipc::LinkDescriptors> worker_ends;
  while (worker_ends.size() < mailboxes_.size()) {
    auto ends = ipc::create_link();
    if (!ends) {
      return tl::unexpected{ends.error()};
    }
    worker_ends.push_back(std::move(ends->first));
    attach_response.links.push_back(std::move(ends->second));
  }
  return ipc::send_attach_response(connection, attach_response).map([&] {
    log_message(LogLevel::info, "{}: attached", record->name);
    const std::shared_ptr<ClientRecord> shared_record{record.get(), [record](const ClientRecord*) {
                                                        log_message(LogLevel::info, "{}: detached",
                                                                    record->name);
                                                      }};
    records_.push_back(shared_record);
    for (std::size_t index = 0; index < mailboxes_.size(); ++index) {
      mailboxes_[index]->post_message(
          std::make_shared<ClientLink>(ClientLink{std::move(worker_ends[index]), shared_record}));
    }
  });
}

}  // namespace mpdgram::daemon
