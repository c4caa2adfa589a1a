#pragma once

// Non-blocking Unix stream sockets at paths whose directories may be of any length.
//
// A read-only file system cannot hold a new socket. Its name is then in the abstract namespace,
// which has no permissions, so each end checks the other's credentials instead.

#include <sys/socket.h>

#include <filesystem>
#include <string_view>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::io {

/// Listens at `path` with mode 0660, in place of a socket that nobody listens to any more.
[[nodiscard]] Result<FileDescriptor> listen_at_path(const std::filesystem::path& path);
/// The message of a failure starts with `operation`.
[[nodiscard]] Result<FileDescriptor> connect_to_path(const std::filesystem::path& path,
                                                     std::string_view operation);
/// Returns a closed descriptor, with errno set, if no permitted connection can be accepted.
[[nodiscard]] FileDescriptor accept_connection(const FileDescriptor& listener);
/// The user and the group are -1 if `socket` has no peer.
[[nodiscard]] ucred read_peer_credentials(const FileDescriptor& socket);

}  // namespace mpdgram::io
