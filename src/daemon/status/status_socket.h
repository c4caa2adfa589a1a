#pragma once

// The Unix socket status.sock in a daemon's state directory. The daemon reads nothing from it: it
// sends one document to each client and closes the connection. File permissions control access.

#include <filesystem>
#include <string>

#include <absl/functional/function_ref.h>

#include "runtime/io/unix_socket.h"

namespace mpdgram::daemon {

class StatusServer {
 public:
  /// Replaces the socket of a previous process. The caller must hold the directory's lock.
  [[nodiscard]] static Result<StatusServer> open(const std::filesystem::path& state_directory);

  /// The descriptor is readable while a client is waiting.
  [[nodiscard]] int get_descriptor() const { return listener_.get_descriptor(); }
  /// Sends the result of `make_document` to a waiting client, if any, for at most one second.
  void serve_client(absl::FunctionRef<std::string()> make_document) const;

 private:
  explicit StatusServer(io::UnixListener listener) : listener_(std::move(listener)) {}

  io::UnixListener listener_;
};

/// Returns the document of the daemon that uses `state_directory`.
[[nodiscard]] Result<std::string> fetch_status(const std::filesystem::path& state_directory);

}  // namespace mpdgram::daemon
