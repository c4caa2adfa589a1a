#pragma once

#include <string>

#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

/// Returns `report` in the text format of Prometheus.
[[nodiscard]] std::string format_metrics(const StatusReport& report);
/// Returns the names of the enrolled robots. They are equal on all gateways, so they have a page of
/// their own.
[[nodiscard]] std::string format_enrollment_metrics(const gateway::PeerDirectory& peers);

}  // namespace mpdgram::daemon
