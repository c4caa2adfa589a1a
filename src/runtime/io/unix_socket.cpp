#include "runtime/io/unix_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <fmt/format.h>

namespace mpdgram::io {
namespace {

constexpr mode_t kUnixSocketMode = 0660;

FileDescriptor create_unix_socket() {
  return FileDescriptor{socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
}

/// Creates a socket, and calls `attach` with it and the address of `path`. The address refers to
/// the directory by descriptor, because sun_path holds only 107 characters.
template <typename Attach>
Result<FileDescriptor> open_unix_socket(const std::filesystem::path& path,
                                        std::string_view operation, Attach attach) {
  const FileDescriptor directory{
      open(("." / path).parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)};
  if (!directory.is_open()) {
    return make_system_error(operation);
  }
  const std::string name =
      fmt::format("/proc/self/fd/{}/{}", directory.get(), path.filename().string());
  sockaddr_un address{.sun_family = AF_UNIX};
  if (name.copy(address.sun_path, sizeof(address.sun_path) - 1) < name.size()) {
    return make_system_error(operation, ENAMETOOLONG);
  }
  FileDescriptor socket = create_unix_socket();
  if (!socket.is_open() || !attach(socket.get(), address)) {
    return make_system_error(operation);
  }
  return socket;
}

bool connect_to_address(int descriptor, const sockaddr_un& address) {
  return connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

bool is_stale_socket(const sockaddr_un& address) {
  std::error_code error;
  return std::filesystem::is_socket(address.sun_path, error) &&
         !connect_to_address(create_unix_socket().get(), address) && errno != EAGAIN;
}

bool listen_at_address(int descriptor, const sockaddr_un& address) {
  return (!is_stale_socket(address) || unlink(address.sun_path) == 0) &&
         bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
         chmod(address.sun_path, kUnixSocketMode) == 0 && listen(descriptor, SOMAXCONN) == 0;
}

}  // namespace

Result<FileDescriptor> listen_at_path(const std::filesystem::path& path) {
  return open_unix_socket(path, "cannot create " + path.string(), listen_at_address);
}

Result<FileDescriptor> connect_to_path(const std::filesystem::path& path,
                                       std::string_view operation) {
  return open_unix_socket(path, operation, connect_to_address);
}

FileDescriptor accept_connection(const FileDescriptor& listener) {
  return FileDescriptor{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
}

}  // namespace mpdgram::io
