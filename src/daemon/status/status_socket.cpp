#include "daemon/status/status_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/error.h"
#include "runtime/io/clock.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSendTimeout = 1s;
constexpr Duration kReceiveTimeout = 5s;
constexpr const char* kStatusSocketName = "status.sock";

}  // namespace

Result<StatusServer> StatusServer::open(const std::filesystem::path& state_directory) {
  return io::listen_at_path(state_directory / kStatusSocketName).map([](io::UnixListener listener) {
    return StatusServer{std::move(listener)};
  });
}

void StatusServer::serve_client(absl::FunctionRef<std::string()> make_document) const {
  const io::FileDescriptor client = listener_.accept_connection();
  if (!client.is_open()) {
    return;
  }
  const std::string document = make_document();
  const TimePoint deadline = io::read_host_time() + kSendTimeout;
  pollfd request{.fd = client.get(), .events = POLLOUT};
  for (std::string_view rest = document; !rest.empty();) {
    poll(&request, 1, static_cast<int>(io::get_timeout(io::read_host_time(), deadline) / 1ms));
    const ssize_t sent_size = send(client.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent_size <= 0) {
      return;
    }
    rest.remove_prefix(static_cast<std::size_t>(sent_size));
  }
}

Result<std::string> fetch_status(const std::filesystem::path& state_directory) {
  const auto socket = io::connect_to_path(
      state_directory / kStatusSocketName,
      state_directory.string() + ": cannot reach a daemon with this state directory");
  if (!socket) {
    return tl::unexpected{socket.error()};
  }
  std::string document;
  std::array<char, 65536> block;
  while (io::wait_until_readable(socket->get(), kReceiveTimeout)) {
    const ssize_t size = recv(socket->get(), block.data(), block.size(), 0);
    if (size < 0) {
      return io::make_system_error("cannot read the status");
    }
    if (size == 0) {
      return document;
    }
    document.append(block.data(), static_cast<std::size_t>(size));
  }
  return make_error("{}: the daemon did not answer within {} s; it may be paused",
                    state_directory.string(), kReceiveTimeout / 1s);
}

}  // namespace mpdgram::daemon
