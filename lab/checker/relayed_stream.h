#pragma once

#include "lab/checker/takeover_history.h"
#include "lab/checker/violations.h"

namespace mpdgram::checker {

struct StreamFault {
  Violation violation{};
  history::TrueTime time{};
  std::string description;
};

/// Checks the gaps and the batches of relayed datagrams at both ends, and the order of each
/// operator's numbers and events.
[[nodiscard]] std::vector<StreamFault> find_stream_faults(const TakeoverHistory& history,
                                                          const scenario::Scenario& scenario);

}  // namespace mpdgram::checker
