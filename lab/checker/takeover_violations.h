#pragma once

#include "lab/checker/takeover_history.h"
#include "lab/checker/violations.h"

namespace mpdgram::checker {

/// Returns the broken guarantees of one operated robot: those of its datagrams, end to end, and
/// those of its lease and its planned moves.
/// `clock_error` is as in ReportOptions. Unless `is_simulated`, a stall may explain any loss.
[[nodiscard]] Violations find_takeover_violations(const TakeoverHistory& history,
                                                  const Lifecycle& lifecycle,
                                                  const scenario::Scenario& scenario,
                                                  Duration clock_error = {},
                                                  bool is_simulated = true);

}  // namespace mpdgram::checker
