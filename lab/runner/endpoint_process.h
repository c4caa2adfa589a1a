#pragma once

#include <span>

#include "lab/runner/host_context.h"

namespace mpdgram::runner {

/// The body of a child process: runs one gateway, or any number of robots, until the run ends.
void run_endpoint_process(const HostContext& host, std::span<const history::ProcessId> endpoints);

}  // namespace mpdgram::runner
