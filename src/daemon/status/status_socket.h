#pragma once

// The Unix socket status.sock in a daemon's state directory. The daemon reads nothing from it: it
// sends one document to each client and closes the connection. File permissions control access.

#include <filesystem>
#include <string>

#include "daemon/status/response_server.h"

namespace mpdgram::daemon {

/// Replaces the socket of a previous process, and serves it until the result is destroyed. The
/// caller must hold the directory's lock. Each client calls `make_document` on the server's thread.
[[nodiscard]] Result<std::unique_ptr<ResponseServer>> open_status_server(
    const std::filesystem::path& state_directory, std::function<std::string()> make_document);

/// Returns the document of the daemon that uses `state_directory`.
[[nodiscard]] Result<std::string> fetch_status(const std::filesystem::path& state_directory);

}  // namespace mpdgram::daemon
