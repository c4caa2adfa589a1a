#pragma once

#include "daemon/status/response_server.h"
#include "mpdgram/address.h"

namespace mpdgram::daemon {

/// Serves /metrics over HTTP at `address`, until the result is destroyed. Each scrape calls
/// `format_metrics` on the server's thread.
[[nodiscard]] Result<std::unique_ptr<ResponseServer>> open_metrics_server(
    const SocketAddress& address, std::function<std::string()> format_metrics);

}  // namespace mpdgram::daemon
