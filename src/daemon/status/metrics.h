#pragma once

#include <string>

#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

/// Returns `report` in the text format of Prometheus.
[[nodiscard]] std::string format_metrics(const StatusReport& report);

}  // namespace mpdgram::daemon
