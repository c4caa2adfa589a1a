#pragma once

// Non-blocking Unix stream sockets at paths whose directories may be of any length.
//
// A read-only directory cannot hold a new socket. Its name is then in the abstract namespace,
// which has no permissions, so each end checks the other's credentials instead.

#include <sys/socket.h>

#include <filesystem>
#include <string_view>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::io {

class UnixListener {
 public:
  UnixListener(FileDescriptor socket, std::filesystem::path directory)
      : socket_(std::move(socket)), directory_(std::move(directory)) {}

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  /// Returns a closed descriptor, with errno set, if no permitted connection can be accepted.
  [[nodiscard]] FileDescriptor accept_connection() const;

 private:
  FileDescriptor socket_;
  std::filesystem::path directory_;  ///< Of the socket's path, in canonical form.
};

/// Listens at `path` with mode 0660, in place of a socket that nobody listens to any more.
[[nodiscard]] Result<UnixListener> listen_at_path(const std::filesystem::path& path);
/// The message of a failure starts with `operation`.
[[nodiscard]] Result<FileDescriptor> connect_to_path(const std::filesystem::path& path,
                                                     std::string_view operation);
/// The user and the group are -1 if `socket` has no peer.
[[nodiscard]] ucred read_peer_credentials(const FileDescriptor& socket);

}  // namespace mpdgram::io
