#include "daemon/clients/client_listener.h"

#include <sys/socket.h>

#include <functional>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/poller.h"
#include "runtime/io/unix_socket.h"

namespace mpdgram::daemon {
namespace {

/// Without a free descriptor, accept fails while the socket stays readable.
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds{10};

std::string get_client_name(const io::FileDescriptor& connection) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return fmt::format("client (pid {}, uid {})", credentials.pid, credentials.uid);
}

}  // namespace

Result<std::shared_ptr<ClientListener>> ClientListener::open(
    const std::filesystem::path& socket_path, std::size_t worker_count, bool has_default_peer) {
  std::vector<std::unique_ptr<ClientMailbox>> mailboxes;
  while (mailboxes.size() < worker_count) {
    auto mailbox = ClientMailbox::open();
    if (!mailbox) {
      return tl::unexpected{mailbox.error()};
    }
    mailboxes.push_back(std::move(*mailbox));
  }
  return io::listen_at_path(socket_path).map([&](io::FileDescriptor socket) {
    return std::make_shared<ClientListener>(std::move(socket), std::move(mailboxes),
                                            has_default_peer);
  });
}

ClientListener::ClientListener(io::FileDescriptor socket,
                               std::vector<std::unique_ptr<ClientMailbox>> mailboxes,
                               bool has_default_peer)
    : socket_(std::move(socket)),
      mailboxes_(std::move(mailboxes)),
      has_default_peer_(has_default_peer),
      thread_(io::start_background_thread(std::bind_front(&ClientListener::accept_clients, this))) {
}

void ClientListener::accept_clients(const std::stop_token& stop_token) {
  const std::stop_callback interrupt_wait{stop_token,
                                          [this] { shutdown(socket_.get(), SHUT_RDWR); }};
  while (!stop_token.stop_requested()) {
    io::wait_until_readable(socket_.get(), io::kNoTimeout);
    const io::FileDescriptor connection = io::accept_connection(socket_);
    if (!connection.is_open()) {
      std::this_thread::sleep_for(kAcceptRetryInterval);
      continue;
    }
    const std::string name = get_client_name(connection);
    if (const auto result = attach_client(connection, name); !result) {
      ipc::send_rejection(connection, result.error().message);
      log_message(LogLevel::warning, "{}: rejected: {}", name, result.error().message);
    }
  }
}

Result<void> ClientListener::attach_client(const io::FileDescriptor& connection,
                                           const std::string& name) {
  std::erase_if(client_names_, [](const auto& entry) { return entry.expired(); });
  if (client_names_.size() >= kMaxClientCount) {
    return make_error("{} clients are attached, which is the limit", kMaxClientCount);
  }
  ipc::AttachResponse attach_response{has_default_peer_};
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
    log_message(LogLevel::info, "{}: attached", name);
    const std::shared_ptr<const std::string> shared_name{
        new std::string{name}, [](const std::string* last_reference) {
          log_message(LogLevel::info, "{}: detached", *last_reference);
          delete last_reference;
        }};
    client_names_.push_back(shared_name);
    for (std::size_t index = 0; index < mailboxes_.size(); ++index) {
      mailboxes_[index]->post_message(
          std::make_shared<ClientLink>(ClientLink{std::move(worker_ends[index]), shared_name}));
    }
  });
}

}  // namespace mpdgram::daemon
