#pragma once

#include <algorithm>
#include <utility>

#include "core/send/scheduler/scheduler.h"

namespace mpdgram::scheduler {

/// A reference MP-DCCP scheduler: the highest priority, and then the lowest smoothed RTT.
///
/// It is not the default because a dead path keeps its last RTT. Select it to compare with standard
/// MP-DCCP; see journal/scheduling.md.
class LowestRttScheduler final : public Scheduler {
 public:
  PathSlot select_path(const PathEstimates& estimates,
                       const SendRequirements& /*requirements*/) override {
    const auto get_rank = [](const path::PathEstimate& path) {
      return std::pair{-path.priority, path.smoothed_rtt};
    };
    return std::ranges::min(estimates, {}, get_rank).slot;
  }
};

}  // namespace mpdgram::scheduler
