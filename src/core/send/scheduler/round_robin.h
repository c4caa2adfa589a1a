#pragma once

#include <algorithm>
#include <utility>

#include "core/send/scheduler/scheduler.h"

namespace mpdgram::scheduler {

/// A reference MP-DCCP scheduler: the paths with the highest priority take one packet in turn.
///
/// It is not the default because it ignores delay and loss. Select it to compare with standard
/// MP-DCCP; see journal/scheduling.md.
class RoundRobinScheduler final : public Scheduler {
 public:
  PathSlot select_path(const PathEstimates& estimates,
                       const SendRequirements& /*requirements*/) override {
    const auto get_rank = [this](const path::PathEstimate& path) {
      return std::pair{-path.priority,
                       (kMaxSubflows + path.slot - latest_slot_ - 1) % kMaxSubflows};
    };
    latest_slot_ = std::ranges::min(estimates, {}, get_rank).slot;
    return latest_slot_;
  }

 private:
  PathSlot latest_slot_ = 0;
};

}  // namespace mpdgram::scheduler
