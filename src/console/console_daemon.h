#pragma once

#include "console/config.h"

namespace mpdgram::console {

/// Like the functions of daemon/services/services.h.
[[nodiscard]] Result<void> run_console(const ConsoleConfig& config);

}  // namespace mpdgram::console
