#include "runtime/io/unix_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>

#include <fmt/format.h>

namespace mpdgram::io {
namespace {

constexpr mode_t kUnixSocketMode = 0660;

FileDescriptor create_unix_socket() {
  return FileDescriptor{socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
}

/// The two addresses at which the socket of one path may be.
struct SocketLocation {
  FileDescriptor directory;
  uid_t directory_owner = 0;
  /// Refers to `directory` by descriptor, because sun_path holds only 107 characters.
  sockaddr_un file_address{.sun_family = AF_UNIX};
  sockaddr_un abstract_address{.sun_family = AF_UNIX};
};

Result<SocketLocation> locate_socket(const std::filesystem::path& path,
                                     std::string_view operation) {
  SocketLocation location{
      FileDescriptor{open(("." / path).parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)}};
  struct stat status {};
  if (!location.directory.is_open() || fstat(location.directory.get(), &status) != 0) {
    return make_system_error(operation);
  }
  location.directory_owner = status.st_uid;
  const std::string file_name = path.filename().string();
  const std::string name = fmt::format("/proc/self/fd/{}/{}", location.directory.get(), file_name);
  constexpr std::size_t kMaxNameSize = sizeof(sockaddr_un::sun_path) - 1;
  if (name.copy(location.file_address.sun_path, kMaxNameSize) < name.size()) {
    return make_system_error(operation, ENAMETOOLONG);
  }
  fmt::format_to_n(&location.abstract_address.sun_path[1], kMaxNameSize, "mpdgram/{}/{}/{}",
                   status.st_dev, status.st_ino, file_name);
  return location;
}

bool connect_to_address(const FileDescriptor& socket, const sockaddr_un& address) {
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

bool bind_to_address(const FileDescriptor& socket, const sockaddr_un& address) {
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

bool is_stale_socket(const sockaddr_un& address) {
  std::error_code error;
  return std::filesystem::is_socket(address.sun_path, error) &&
         !connect_to_address(create_unix_socket(), address) && errno != EAGAIN;
}

bool bind_to_file(const FileDescriptor& socket, const sockaddr_un& address) {
  return (!is_stale_socket(address) || unlink(address.sun_path) == 0) &&
         bind_to_address(socket, address) && chmod(address.sun_path, kUnixSocketMode) == 0;
}

/// Returns true if the peer could have opened a file of this process with kUnixSocketMode.
bool is_peer_permitted(const FileDescriptor& socket) {
  const ucred peer = read_peer_credentials(socket);
  std::array<gid_t, 256> groups{};
  socklen_t size = sizeof(groups);
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, groups.data(), &size) != 0) {
    size = 0;
  }
  return peer.uid == 0 || peer.uid == geteuid() || peer.gid == getegid() ||
         std::ranges::count(std::span{groups}.first(size / sizeof(gid_t)), getegid()) > 0;
}

bool has_abstract_name(const FileDescriptor& socket) {
  sockaddr_un address{};
  socklen_t size = sizeof(address);
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return address.sun_path[0] == '\0';
}

}  // namespace

ucred read_peer_credentials(const FileDescriptor& socket) {
  ucred credentials{.uid = static_cast<uid_t>(-1), .gid = static_cast<gid_t>(-1)};
  socklen_t size = sizeof(credentials);
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials;
}

Result<FileDescriptor> listen_at_path(const std::filesystem::path& path) {
  const std::string operation = "cannot create " + path.string();
  return locate_socket(path, operation)
      .and_then([&](const SocketLocation& location) -> Result<FileDescriptor> {
        FileDescriptor socket = create_unix_socket();
        const bool is_bound =
            socket.is_open() &&
            (bind_to_file(socket, location.file_address) ||
             (errno == EROFS && bind_to_address(socket, location.abstract_address)));
        if (!is_bound || listen(socket.get(), SOMAXCONN) != 0) {
          return make_system_error(operation);
        }
        return socket;
      });
}

Result<FileDescriptor> connect_to_path(const std::filesystem::path& path,
                                       std::string_view operation) {
  return locate_socket(path, operation)
      .and_then([&](const SocketLocation& location) -> Result<FileDescriptor> {
        FileDescriptor socket = create_unix_socket();
        if (socket.is_open() && connect_to_address(socket, location.file_address)) {
          return socket;
        }
        const int file_error = errno;
        if (connect_to_address(socket, location.abstract_address)) {
          const uid_t server = read_peer_credentials(socket).uid;
          if (server == 0 || server == location.directory_owner) {
            return socket;
          }
        }
        return make_system_error(operation, file_error);
      });
}

FileDescriptor accept_connection(const FileDescriptor& listener) {
  while (true) {
    FileDescriptor connection{
        accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (!connection.is_open() || !has_abstract_name(listener) || is_peer_permitted(connection)) {
      return connection;
    }
  }
}

}  // namespace mpdgram::io
