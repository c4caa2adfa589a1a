#pragma once

#include <filesystem>

#include "lab/runner/run_plan.h"

namespace mpdgram::runner {

/// Runs this host's part of `plan`, and returns the path of its archive. If the output directory
/// has the attempts of a host that was killed, the host rejoins that run, or only archives them if
/// it cannot. Fails if the directory has another run. Throws Interruption, or std::exception for a
/// failure of the host.
[[nodiscard]] Result<std::filesystem::path> run_host(const RunPlan& plan);

}  // namespace mpdgram::runner
