#pragma once

#include <string>

#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

/// Returns the document that a daemon serves on its status socket.
[[nodiscard]] std::string format_status_json(const StatusReport& report);

}  // namespace mpdgram::daemon
