#pragma once

#include "lab/checker/takeover_history.h"
#include "lab/checker/violations.h"

namespace mpdgram::checker {

/// Returns the broken guarantees of one operated robot: those of its datagrams, end to end, and
/// those of its lease and its planned moves.
[[nodiscard]] Violations find_takeover_violations(const TakeoverHistory& history,
                                                  const Lifecycle& lifecycle,
                                                  const scenario::Scenario& scenario);

}  // namespace mpdgram::checker
