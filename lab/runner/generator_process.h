#pragma once

#include <span>

#include "lab/runner/host_context.h"

namespace mpdgram::runner {

/// Runs `robots`, some operators and their links on one thread until the end of the run. They are
/// the simulator's hosts, with virtual time held just behind the real one, and their packets go to
/// real gateways (journal/load-generator.md).
void run_generator_process(const HostContext& host, std::span<const history::ProcessId> robots);

}  // namespace mpdgram::runner
