#pragma once

#include "lab/runner/host_context.h"

namespace mpdgram::runner {

/// The body of a child process: relays this host's slice of the network until the run ends.
void run_emulator_process(const HostContext& host);

}  // namespace mpdgram::runner
