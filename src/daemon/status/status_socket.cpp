#include "daemon/status/status_socket.h"

#include <sys/socket.h>

#include <array>

#include "base/error.h"
#include "runtime/io/poller.h"
#include "runtime/io/unix_socket.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

/// These descriptors are part of a gateway's reserve.
constexpr std::size_t kMaxStatusConnectionCount = 4;
constexpr Duration kReceiveTimeout = 5s;
constexpr const char* kStatusSocketName = "status.sock";

}  // namespace

Result<std::unique_ptr<ResponseServer>> open_status_server(
    const std::filesystem::path& state_directory, std::function<std::string()> make_document) {
  return io::listen_at_path(state_directory / kStatusSocketName).map([&](io::UnixListener socket) {
    const auto listener = std::make_shared<const io::UnixListener>(std::move(socket));
    return std::make_unique<ResponseServer>(ResponseServer::Config{
        listener->get_descriptor(), [listener] { return listener->accept_connection(); },
        [make_document](std::string_view /*request*/) { return make_document(); },
        kMaxStatusConnectionCount});
  });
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
