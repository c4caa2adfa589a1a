#include "runtime/io/unix_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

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

std::vector<gid_t> read_peer_groups(const FileDescriptor& socket) {
  socklen_t size = 0;
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, nullptr, &size);  // Sets the required size.
  std::vector<gid_t> groups(size / sizeof(gid_t));
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, groups.data(), &size) != 0) {
    groups.clear();
  }
  groups.push_back(read_peer_credentials(socket).gid);
  return groups;
}

bool can_enter_directory(const std::filesystem::path& directory, uid_t user,
                         const std::vector<gid_t>& groups) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) {
    return false;
  }
  if (status.st_uid == user) {
    return (status.st_mode & S_IXUSR) != 0;
  }
  // With an access control list, the mode does not tell which other users are excluded.
  return getxattr(directory.c_str(), "system.posix_acl_access", nullptr, 0) <= 0 &&
         (status.st_mode & (std::ranges::count(groups, status.st_gid) > 0 ? S_IXGRP : S_IXOTH)) !=
             0;
}

/// Returns true if the peer could have opened a file with kUnixSocketMode that this process had
/// created in `directory`.
bool is_peer_permitted(const FileDescriptor& socket, const std::filesystem::path& directory) {
  const uid_t user = read_peer_credentials(socket).uid;
  if (user == 0 || user == geteuid()) {
    return true;
  }
  const std::vector<gid_t> groups = read_peer_groups(socket);
  std::filesystem::path ancestor;
  for (const std::filesystem::path& component : directory) {
    ancestor /= component;
    if (!can_enter_directory(ancestor, user, groups)) {
      return false;
    }
  }
  struct stat status {};
  return stat(directory.c_str(), &status) == 0 &&
         std::ranges::count(groups, (status.st_mode & S_ISGID) != 0 ? status.st_gid : getegid()) >
             0;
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

Result<UnixListener> listen_at_path(const std::filesystem::path& path) {
  const std::string operation = "cannot create " + path.string();
  return locate_socket(path, operation)
      .and_then([&](const SocketLocation& location) -> Result<UnixListener> {
        // In another user's directory, EACCES means a wrong path rather than a read-only one.
        const auto is_unwritable = [&] {
          return errno == EROFS || errno == ENOSPC || errno == EDQUOT ||
                 (errno == EACCES && location.directory_owner == geteuid());
        };
        FileDescriptor socket = create_unix_socket();
        const bool is_bound =
            socket.is_open() &&
            (bind_to_file(socket, location.file_address) ||
             (is_unwritable() && bind_to_address(socket, location.abstract_address)));
        if (!is_bound || listen(socket.get(), SOMAXCONN) != 0) {
          return make_system_error(operation);
        }
        std::error_code ignored_error;  // With an empty path, no other user is permitted.
        return UnixListener{std::move(socket),
                            std::filesystem::canonical(("." / path).parent_path(), ignored_error)};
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

FileDescriptor UnixListener::accept_connection() const {
  while (true) {
    FileDescriptor connection{
        accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (!connection.is_open() || !has_abstract_name(socket_) ||
        is_peer_permitted(connection, directory_)) {
      return connection;
    }
  }
}

}  // namespace mpdgram::io
