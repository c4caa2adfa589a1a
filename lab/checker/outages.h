#pragma once

#include <span>
#include <vector>

#include "lab/checker/lifecycle.h"
#include "lab/emulation/network_config.h"

namespace mpdgram::lab {

/// Returns the spans, in order, in which none of a robot's `links` works in some direction.
[[nodiscard]] std::vector<TimeSpan> find_outages(
    std::span<const emulation::LinkConfig* const> links, TrueTime traffic_start);

}  // namespace mpdgram::lab
