#pragma once

#include "lab/checker/violations.h"

namespace mpdgram::checker {

/// Returns the would_block refusals in `streams`, which describe `robot`, that no Writable follows.
[[nodiscard]] Violations find_missing_writable_events(
    std::uint32_t robot, std::span<const history::RecordStream* const> streams,
    const Lifecycle& lifecycle);

}  // namespace mpdgram::checker
