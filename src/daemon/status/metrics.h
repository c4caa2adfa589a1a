#pragma once

#include <functional>
#include <memory>

#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

/// An HTTP server for Prometheus, which runs on its own threads until it is destroyed.
class MetricsServer;

/// Serves /metrics at `address`. Each scrape calls `get_report`, which must be thread-safe.
[[nodiscard]] Result<std::shared_ptr<MetricsServer>> open_metrics_server(
    const SocketAddress& address, std::function<StatusReport()> get_report);

}  // namespace mpdgram::daemon
