#pragma once

#include "daemon/status/metrics_response.h"
#include "daemon/status/response_server.h"
#include "mpdgram/address.h"

namespace mpdgram::daemon {

/// Serves `pages` over HTTP at `address`, until the result is destroyed. Each scrape formats
/// its page on the server's thread.
[[nodiscard]] Result<std::unique_ptr<ResponseServer>> open_metrics_server(
    const SocketAddress& address, MetricsPages pages);

}  // namespace mpdgram::daemon
