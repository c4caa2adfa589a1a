#include "daemon/status/status_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/error.h"
#include "runtime/io/clock.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSendTimeout = 1s;
constexpr Duration kReceiveTimeout = 5s;
constexpr mode_t kSocketMode = 0660;

/// Creates a socket, and calls `attach` with it and the address of the status socket. The address
/// refers to the directory by descriptor, because sun_path holds only 107 characters.
template <typename Attach>
Result<io::FileDescriptor> open_socket(const std::filesystem::path& state_directory,
                                       std::string_view failure, Attach attach) {
  const std::string operation = fmt::format("{}: {}", state_directory.string(), failure);
  const auto directory = io::adopt_descriptor(
      ::open(state_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), operation);
  if (!directory) {
    return tl::unexpected{directory.error()};
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(std::begin(address.sun_path), "/proc/self/fd/{}/status.sock", directory->get());
  auto socket = io::adopt_descriptor(
      ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), operation);
  if (socket && !attach(socket->get(), address)) {
    return io::make_system_error(operation);
  }
  return socket;
}

bool listen_at_address(int descriptor, const sockaddr_un& address) {
  return (unlink(address.sun_path) == 0 || errno == ENOENT) &&
         bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
         chmod(address.sun_path, kSocketMode) == 0 && listen(descriptor, SOMAXCONN) == 0;
}

bool connect_to_address(int descriptor, const sockaddr_un& address) {
  return connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace

Result<StatusServer> StatusServer::open(const std::filesystem::path& state_directory) {
  return open_socket(state_directory, "cannot create status.sock", listen_at_address)
      .map([](io::FileDescriptor listener) { return StatusServer{std::move(listener)}; });
}

void StatusServer::serve_client(absl::FunctionRef<std::string()> make_document) const {
  const io::FileDescriptor client{
      accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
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
  const auto socket = open_socket(
      state_directory, "cannot reach a daemon with this state directory", connect_to_address);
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
